"""Small certificate authorities, made with the `openssl` command, and a gateway that speaks IEC 104 over TLS."""

import socket
import ssl
import subprocess
import time
from pathlib import Path

from .ports import free_port


def openssl(*words):
    subprocess.run(["openssl", *map(str, words)], check=True, capture_output=True)


class Authority:
    def __init__(self, folder, name, first_serial=1, first_list=1, list_form="numbered"):
        self.folder, self.serial = Path(folder), first_serial
        self.folder.mkdir()
        self.key, self.pem, self.config = (self.folder / it for it in ("ca.key", "ca.pem", "ca.cnf"))
        openssl(
            *("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 90, "-subj", f"/O=Valley Power/CN={name}"),
            *("-addext", "keyUsage=critical,keyCertSign,cRLSign", "-keyout", self.key, "-out", self.pem),
        )
        (self.folder / "index").touch()
        (self.folder / "number").write_text(f"{first_list:02X}\n")
        self.config.write_text(
            f"[ca]\ndefault_ca=it\n[it]\ndatabase={self.folder}/index\ndefault_md=sha256\ndefault_crl_days=30\n"
            f"certificate={self.pem}\nprivate_key={self.key}\n"
            + (f"crlnumber={self.folder}/number\n" if list_form == "numbered" else "")
            + ("" if list_form == "bare" else "crl_extensions=list\n[list]\nauthorityKeyIdentifier=keyid:always\n")
        )

    def issue(self, name, extensions=True):
        """The certificate and its key."""
        pem, key, request, more = (self.folder / f"{name}.{it}" for it in ("pem", "key", "csr", "ext"))
        openssl("req", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", "-keyout", key, "-out", request)
        more.write_text("subjectAltName=IP:127.0.0.1\nauthorityKeyIdentifier=keyid\n")
        self.serial += 1
        openssl(
            *("x509", "-req", "-in", request, "-CA", self.pem, "-CAkey", self.key, "-set_serial", self.serial),
            *("-days", 30, "-out", pem, *(["-extfile", more] if extensions else [])),
        )
        return pem, key

    def revoke(self, pem):
        openssl("ca", "-config", self.config, "-revoke", pem)

    def list(self):
        openssl("ca", "-config", self.config, "-gencrl", "-out", self.folder / "list.pem")
        return (self.folder / "list.pem").read_text()


class TlsGateway:
    """It ends with its cluster."""

    def __init__(self, room, source, trusted, own, *options):
        self.port, self.trusted = free_port(), trusted
        self.log = Path(room.path(f"gateway-{self.port}.log"))
        words = [room.exe, "gateway", room.dir, source, "--points", room.path(f"{self.port}.csv")]
        words += ["--listen", f"127.0.0.1:{self.port}", "--tls", trusted, *own, *options]
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log
            )
        room.children.append(self.process)
        self.started = bool(self.process.stdout.readline())
        time.sleep(0.3)

    def said(self):
        return " ".join(self.log.read_text().replace("│", "").split())

    def serves(self, credentials):
        """Whether a master with these is answered when it starts data transfer."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.trusted)
        context.load_cert_chain(*credentials)
        try:
            with (
                socket.create_connection(("127.0.0.1", self.port), timeout=5) as plain,
                context.wrap_socket(plain, server_hostname="127.0.0.1") as link,
            ):
                link.sendall(b"\x68\x04\x07\0\0\0")
                return link.recv(6)[:3] == b"\x68\x04\x0b"
        except OSError:
            return False
