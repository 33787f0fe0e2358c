"""Bench relays behind the real drivers, on computers whose disk, power and wall clock a case can play with."""

import json
import os
import struct
import subprocess
import time

from .case import need
from .site import SiteWithSensors, on_site

SHIM = r"""
/* One program's computer. $POLE/state holds the ms of a sync, whether writes fail, the wall clock's error in s,
   and the second at which it booted.
   What a file held when its last finished sync began is kept as $POLE/NAME, so that a loss of power can be played. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *state;
static char *log_name(int fd, char *path) {
    char link[40]; snprintf(link, sizeof link, "/proc/self/fd/%d", fd); memset(path, 0, 1024);
    return readlink(link, path, 1023) > 0 && strstr(path, "/disk/") ? strrchr(path, '/') + 1 : 0;
}
static long now_ms(void) { struct timespec t; syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
int fdatasync(int fd) {
    char path[1024], draft[1200], kept[1200], bytes[4096], *name = log_name(fd, path);
    if (!name) return syscall(SYS_fdatasync, fd);
    snprintf(draft, sizeof draft, "%s/%s.draft", getenv("POLE"), name); snprintf(kept, sizeof kept, "%s/%s", getenv("POLE"), name);
    int from = open(path, O_RDONLY | O_CLOEXEC), to = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    for (long count; (count = read(from, bytes, sizeof bytes)) > 0;) syscall(SYS_write, to, bytes, count);
    close(from); close(to);
    for (long began = now_ms(); now_ms() - began < state[0];) usleep(2000);
    return rename(draft, kept);
}
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
    char path[1024];
    if (state[1] && log_name(fd, path)) { errno = EIO; return -1; }
    return syscall(SYS_pwrite64, fd, from, count, at);
}
static int wrong_clock(clockid_t clock, struct timespec *t) {
    if (syscall(SYS_clock_gettime, clock, t)) return -errno;
    if (clock == CLOCK_REALTIME) t->tv_sec += state[2];
    if (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC_RAW) t->tv_sec -= state[3];
    return 0;
}
__attribute__((constructor)) static void load(void) {
    char path[1200]; snprintf(path, sizeof path, "%s/state", getenv("POLE"));
    int fd = open(path, O_RDONLY); state = mmap(0, 32, PROT_READ, MAP_SHARED, fd, 0); close(fd);
    if (!*getenv("POLE_CLOCK")) return;
    /* The program reads the time without libc, so its own private copy of the vDSO is redirected. For x86-64. */
    unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0}; void *to = wrong_clock; memcpy(jump + 2, &to, 8);
    if (!entry || mprotect((void *)getauxval(AT_SYSINFO_EHDR), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) _exit(99);
    memcpy(entry, jump, sizeof jump);
}
"""


class Pole:
    """Give it to a site before `up`. It binds that switch's controller, and with `has_clock` its driver too."""

    def __init__(self, site, switch, has_clock=False):
        self.site, self.switch, self.has_clock = site, switch, has_clock
        self.folder, self.shim = site.folder / f"{switch}.pole", site.folder / "pole.so"
        self.folder.mkdir()
        (self.folder / "state").write_bytes(bytes(32))
        if not self.shim.exists():
            words = ["gcc", "-w", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", self.shim, "-ldl"]
            subprocess.run(words, input=SHIM.encode(), check=True)
        site.node_disks[switch] = self
        if has_clock:
            site.driver_disks[switch] = self

    def set(self, sync_ms=0, fails=False, clock_s=0, booted_s=0):
        with (self.folder / "state").open("r+b") as state:
            state.write(struct.pack("qqqq", sync_ms, fails, clock_s, booted_s))

    def spawn(self, spawn):
        names = {"LD_PRELOAD": str(self.shim), "POLE": str(self.folder), "POLE_CLOCK": "1" if self.has_clock else ""}
        os.environ.update(names)
        try:
            return spawn()
        finally:
            for name in names:
                del os.environ[name]

    async def restart(self, loses_power=False, **state):
        """With a loss of power, each log goes back to its last finished sync."""
        await self.site.halt(self.switch)
        disk = self.site.files(self.switch)["disk"] / "disk"
        for log in disk.glob("*.log") if loses_power else []:
            synced = self.folder / log.name
            log.write_bytes(synced.read_bytes() if synced.exists() else b"")
        self.set(**state)
        self.site.boot(self.switch)
        await self.site.all_ready()

    def boot(self, uptime_s=None):
        """After `halt`. As at a real boot, /run is empty, and the clocks that count from the boot have begun again."""
        (self.site.folder / f"{self.switch}.page").unlink()
        if uptime_s:
            self.set(booted_s=int(time.clock_gettime(time.CLOCK_MONOTONIC_RAW)) - uptime_s)
        self.site.boot(self.switch)


def read_only(site):
    for switch in site.relays:
        site.options[switch] = ["--read-only", *(["--read-log"] if site.kind(switch) == "modbus" else [])]


async def logged_moves(site, switch):
    """The positions in its log, without those that a start only found."""
    status, text = await site.run("ask", "fleet", "log", switch, "--json")
    need(status == 0, f"its log can't be read: {text}")
    answer = json.loads(text)
    lines = answer if isinstance(answer, list) else next(it for it in answer.values() if isinstance(it, list))
    return [line["position"] for line in lines if line["why"] != "found_so"]


def play(case):
    on_site(case, kind=SiteWithSensors)
