"""A relay to one projection, which does something between two of a driver's messages."""

import contextlib
import select
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable

PARSE_TO_EXECUTE = (b"P", b"D", b"B", b"E")
ASK_TLS = struct.pack("!ii", 8, 80877103)


def read_message(source: socket.socket, tag_bytes: int = 1) -> bytes:
    message, length = b"", tag_bytes + 4
    while len(message) < length:
        if not (part := source.recv(length - len(message))):
            raise ConnectionResetError
        message += part
        if len(message) == tag_bytes + 4:
            length = tag_bytes + int.from_bytes(message[tag_bytes:])
    return message


class Relay:
    """Takes one connection, without TLS."""

    def __init__(self, host: str, port: int, certificate: str) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self.listener.getsockname()[1]
        self.action: Callable[[], None] | None = None
        self.to_pass = 0
        self.interrupted = b""
        threading.Thread(target=self.serve, args=(host, port, certificate), daemon=True).start()

    def interrupt(self, after: int, action: Callable[[], None]) -> None:
        """Acts once that many more messages have passed, or else before the next Execute."""
        self.to_pass, self.action, self.interrupted = after, action, b""

    def serve(self, host: str, port: int, certificate: str) -> None:
        with self.listener, self.listener.accept()[0] as client:
            plain = socket.create_connection((host, port))
            for each in client, plain:
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.sendall(ASK_TLS)
            plain.recv(1)
            trust = ssl.create_default_context(cafile=certificate)
            trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
            server = trust.wrap_socket(plain, server_hostname=host)
            with server, contextlib.suppress(ConnectionError):
                server.sendall(read_message(client, tag_bytes=0))
                # A login cannot be bound to a channel that ends here.
                offer = read_message(server)[5:].replace(b"SCRAM-SHA-256-PLUS\0", b"")
                client.sendall(b"R" + (len(offer) + 4).to_bytes(4) + offer)
                while True:
                    if server.pending() or server in select.select([client, server], [], [])[0]:
                        client.sendall(read_message(server))
                    else:
                        message = read_message(client)
                        self.before(message[:1])
                        server.sendall(message)

    def before(self, tag: bytes) -> None:
        if self.action is None or tag not in PARSE_TO_EXECUTE:
            return
        self.to_pass -= 1
        if self.to_pass < 0 or tag == b"E":
            action, self.action, self.interrupted = self.action, None, tag
            # The projection has had time for what came before. No answer depends on that.
            time.sleep(0.01)
            action()
