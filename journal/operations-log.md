# The operations log

## The problem

An operation is synced before it is acknowledged, but no close waits for a sync, so a slow disk should not slow healing.
A plain `fdatasync` stops the one thread, and a second thread for each of 12,000 controllers would use up most of a
machine's 32,768 process ids. io_uring runs a sync on a worker thread of the process, which costs an id too.

## Measured

Linux's older asynchronous I/O has `IOCB_CMD_FDSYNC`, which runs on the kernel's shared workers. A throw-away C program
ran 500 processes that each wrote 64 bytes and synced, 30 times, about 5,000 a second in all, on ext4 without a journal on
a virtual disk, with other work on the machine. Two runs of each, in ms:

| way | thread blocked, p50 | blocked, p99 | durable, p99 |
| --- | --- | --- | --- |
| `fdatasync`, file grows by each record | 0.21, 0.19 | 0.48, 0.40 | the same |
| `fdatasync`, 4 KiB written ahead | 0.21, 0.20 | 0.43, 0.41 | the same |
| `io_submit`, 4 KiB written ahead | 0.008, 0.008 | 0.045, 0.029 | 0.46, 0.36 |

On this disk either would do. The background sync is for the pole-top's flash card, where a sync can take seconds. Both
are in the program, because `io_setup` can fail (`fs.aio-max-nr` allows 32,768 controllers a machine by default), and the
strace check runs both. The `pwrite` itself can still block on a bad disk.

Writing ahead was expected to help and didn't: without a journal, a change of size costs little. It stays because
journalled file systems commit at each change of size, which was not measured.

## The format

Fixed slots in a circle bound the file with no rotation, rename or compaction to get wrong. With one write in
flight, only one slot can be torn, so any other damage is corruption and not a guess. The cost is that the log keeps only
the newest 4,096 operations, and that rot in the newest record looks like a torn write, which is as safe as an old disk.

Orders could have shared that circle. A crew repeating a repair notice would then push out the newest
operation, so they have a circle of their own.

At a start the file is synced before it is believed: the last life may have written a record and died before its sync.

A record assumes that a power cut harms no bytes outside its own write. Where storage breaks that, the checksums find it.

## Room for the reason

Release 0.3.0's 64-byte slot had spare zeros, so a motive would have fitted with no change of format. At worst that left 11
bytes for the name of whoever gave the order. The orders' own circle had room for 25, but forgets after 256 orders. So
operations now take 128 bytes, with 64 for the name, and an old log is copied to a new file that is renamed over it once it is
synced. If the copy fails, the old file stays and the log counts as failing: it must not be mistaken for a corrupt one.

The protocol states a motive with its command, but protection or a handle can overtake the command. So the switchgear's own
record of the interruption comes first, the stated motive second, and anything else is `other`. A motive is not written
before the move, which would put a sync in the way of healing. A controller that dies during a move logs it as `found_so`.

## One writer

Only the switchgear's page was locked. A second program on the same folder, with a page of its own, overwrote an acknowledged
open. The lock is on the `disk` folder and not on the files, which are replaced by renaming.

## Orders act once

Logging only an order's outcome fails: open, crash, another operator closes, the first client repeats, and the switch
opens again. So the id is synced before the order is acted on, and an order with no outcome after a restart is answered
`interrupted`. That costs an order one sync. With a disk that can't be written the order still goes to the protocol, since
an operator must be able to open a switch; it is not acknowledged as done unless the position is in the log.

Replays are stopped by tickets and not by timestamps, since clocks may differ by any amount, and not by a counter on disk,
since disks may be old or empty.

## What the tests found

The audit saw a close answered before its sync. A crew had pulled the handle 0.8 ms after the contacts landed, so they again matched
the last entry, and the order took that for being logged. It now also waits for any write in flight (c708802). The checker had
passed that run, since it ties only `ack` to a sync.

Under a flood of replayed calls the controller's heap sometimes jumped from 24 to 132 KiB and stayed there. Nothing was
kept. Each reply was grown by several reallocations, and the likely cause is the allocator setting the small pieces aside
until it had walked through its whole first segment. With each reply allocated once, the heap stayed within 20 KiB in six
runs of about 3 million datagrams each.

The strace check fails, as it should, when a record is counted as soon as its sync is submitted, and when the `fdatasync`
is left out.

## Since 0.4.0

The asynchronous I/O above gave way to a thread for each job, and an order that lifts a protection no longer acts unlogged. See
[slow-disk-delays-the-start](bugs/stored-data/slow-disk-delays-the-start.md) and [repeated-close-ends-a-hold](bugs/orders/repeated-close-ends-a-hold.md).

Since 0.8.0, some records leave their sync for later, so several may be unsynced at once. See [fewer syncs](fewer-syncs.md).
