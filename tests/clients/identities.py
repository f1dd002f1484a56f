"""A company's identity provider and certificate authority, on loopback."""

import base64
import ctypes
import json
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

PROGRAM = Path(__file__).absolute().parents[1] / "console/provider.js"
PEOPLE = {"ana": ["staff", "analysts"], "bo": ["staff"], "cy": ["visitors"]}
DAY = timedelta(days=1)
Key = rsa.RSAPrivateKey


def new_key() -> Key:
    return rsa.generate_private_key(65537, 2048)


def encoded(raw: bytes) -> str:
    return base64.urlsafe_b64encode(raw).rstrip(b"=").decode()


def claims_of(token: str) -> dict[str, object]:
    return dict(json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "==")))


def as_jwk(key: Key) -> dict[str, str]:
    own, public = key.private_numbers(), key.public_key().public_numbers()
    numbers = {"n": public.n, "e": public.e, "d": own.d, "p": own.p, "q": own.q}
    numbers |= {"dp": own.dmp1, "dq": own.dmq1, "qi": own.iqmp}
    parts = {name: encoded(n.to_bytes((n.bit_length() + 7) // 8)) for name, n in numbers.items()}
    return parts | {"kty": "RSA", "kid": parts["n"][:16]}


class Provider:
    def __init__(self, port: int) -> None:
        self.port, self.issuer = port, f"http://127.0.0.1:{port}"
        self.keys = [new_key()]
        self.process: subprocess.Popen[str] | None = None

    def start(self, *keys: Key) -> None:
        """Starts it again, with other keys if any are given. The first one signs."""
        self.stop()
        self.keys = list(keys) or self.keys
        settings = {"keys": [as_jwk(key) for key in self.keys], "people": PEOPLE, "consoles": []}
        command = ["node", str(PROGRAM), str(self.port), json.dumps(settings)]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        assert self.process.stdout and "ready\n" in self.process.stdout

    def stop(self) -> None:
        if self.process:
            self.process.communicate()
            self.process = None

    def token(self, person: str) -> str:
        form = b"grant_type=client_credentials&resource=urn:daybook"
        secret = base64.b64encode(f"{person}:{person}".encode()).decode()
        request = urllib.request.Request(f"{self.issuer}/token", form)
        request.add_header("authorization", f"Basic {secret}")
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return str(json.load(answer)["access_token"])

    def altered(self, token: str, key: Key | None = None, **changes: object) -> str:
        """The token with other claims, signed again with the provider's key or with another."""
        text = token.split(".")[0] + "." + encoded(json.dumps(claims_of(token) | changes).encode())
        signature = (key or self.keys[0]).sign(text.encode(), padding.PKCS1v15(), hashes.SHA256())
        return f"{text}.{encoded(signature)}"


class Authority:
    def __init__(self, folder: Path) -> None:
        self.folder, self.key = folder, new_key()
        folder.mkdir()
        self.root = self.sign("company", self.key, DAY)
        (folder / "root.crt").write_bytes(self.root.public_bytes(serialization.Encoding.PEM))
        self.revoke()

    def sign(self, name: str, key: Key, left: timedelta) -> x509.Certificate:
        now = datetime.now(UTC)
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={it}") for it in ("company", name))
        serial = x509.random_serial_number()
        draft = x509.CertificateBuilder(
            issuer, subject, key.public_key(), serial, now - 2 * DAY, now + left
        )
        draft = draft.add_extension(x509.BasicConstraints(key is self.key, None), critical=True)
        return draft.sign(self.key, hashes.SHA256())

    def issue(self, name: str, left: timedelta = DAY) -> dict[str, str]:
        """The options for libpq and JDBC. Both take a key in DER."""
        key = new_key()
        certificate = self.sign(name, key, left)
        stem = self.folder / str(certificate.serial_number)
        public, private = stem.with_suffix(".crt"), stem.with_suffix(".pk8")
        public.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
        form = serialization.Encoding.DER, serialization.PrivateFormat.PKCS8
        private.touch(0o600)
        private.write_bytes(key.private_bytes(*form, serialization.NoEncryption()))
        return {"sslcert": str(public), "sslkey": str(private)}

    def revoke(self, *issued: dict[str, str]) -> None:
        now = datetime.now(UTC)
        serials = [int(Path(options["sslcert"]).stem) for options in issued]
        revoked = [x509.RevokedCertificateBuilder(serial, now).build() for serial in serials]
        draft = x509.CertificateRevocationListBuilder(
            self.root.subject, now - DAY, now + DAY, revoked_certificates=revoked
        )
        signed = draft.add_extension(x509.CRLNumber(1), False).sign(self.key, hashes.SHA256())
        (self.folder / "new.crl").write_bytes(signed.public_bytes(serialization.Encoding.PEM))
        (self.folder / "new.crl").rename(self.folder / "root.crl")


class BearerRequest(ctypes.Structure):
    """libpq's `PGoauthBearerRequest`."""

    _fields_ = (
        ("openid_configuration", ctypes.c_char_p),
        ("scope", ctypes.c_char_p),
        ("async", ctypes.c_void_p),
        ("cleanup", ctypes.c_void_p),
        ("token", ctypes.c_char_p),
    )


@contextmanager
def bearing(token: str) -> Iterator[list[tuple[bytes, bytes]]]:
    """Has psycopg's libpq send this token by OAUTHBEARER. Gives what libpq was told to ask for."""
    loaded = Path("/proc/self/maps").read_text().split()
    libpq = ctypes.CDLL(next(it for it in loaded if "psycopg_binary.libs/libpq" in it))
    kept, asked = token.encode(), []

    def supply(_kind: int, _connection: int, address: int) -> int:
        request = BearerRequest.from_address(address)
        asked.append((request.openid_configuration, request.scope))
        request.token = kept
        return 1

    hook = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(supply)
    libpq.PQsetAuthDataHook(hook)
    try:
        yield asked
    finally:
        libpq.PQsetAuthDataHook(None)
