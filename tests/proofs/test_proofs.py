"""Sigstore's client reads the notes and checks inclusion. The rest follows RFC 9162 and
docs/formats.md, and shares nothing with the server."""

import base64
import hashlib
import json
import os
import random
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import psycopg
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from psycopg.rows import TupleRow
from sigstore._internal.merkle import verify_merkle_inclusion
from sigstore._internal.rekor.checkpoint import SignedCheckpoint, SignedNote
from sigstore.errors import VerificationError
from sigstore.models import TransparencyLogEntry

Db = psycopg.Connection[TupleRow]
Keys = dict[str, bytes]


def daybook(*words: str) -> str:
    return subprocess.check_output([os.environ["DAYBOOK"], *words], text=True)


@pytest.fixture(scope="session")
def keys(folder: Path) -> Keys:
    lines = daybook("receipt", "keys", "--config", str(folder)).splitlines()
    return {name: base64.b64decode(key) for name, _, key in (line.split("+", 2) for line in lines)}


def signers(note: SignedNote, keys: Keys) -> set[str]:
    for signature in note.signatures:
        key = keys[signature.name]
        assert key[0] == 1
        assert (
            signature.sig_hash == hashlib.sha256(f"{signature.name}\n".encode() + key).digest()[:4]
        )
        public = Ed25519PublicKey.from_public_bytes(key[1:])
        public.verify(base64.b64decode(signature.signature), note.note.encode())
    return {signature.name for signature in note.signatures}


def open_checkpoint(text: str, keys: Keys) -> tuple[int, bytes]:
    signed = SignedCheckpoint.from_text(text)
    assert signers(signed.signed_note, keys) == {signed.checkpoint.origin}
    return signed.checkpoint.log_size, bytes.fromhex(signed.checkpoint.log_hash)


def root_at(db: Db, keys: Keys, size: int) -> bytes:
    [(text,)] = db.execute("SELECT daybook.checkpoint(%s)", (size,)).fetchall()
    signed_size, root = open_checkpoint(text, keys)
    assert signed_size == size
    return root


def check_inclusion(entry: bytes, position: int, size: int, root: bytes, path: list[bytes]) -> None:
    proof = SimpleNamespace(log_index=position - 1, tree_size=size, hashes=path, root_hash=root)
    inner = SimpleNamespace(inclusion_proof=proof, canonicalized_body=entry)
    verify_merkle_inclusion(cast(TransparencyLogEntry, SimpleNamespace(_inner=inner)))


def node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()


def is_consistent(old: tuple[int, bytes], new: tuple[int, bytes], path: list[bytes]) -> bool:
    if old[0] == new[0]:
        return old == new and not path
    if old[0].bit_count() == 1:
        path = [old[1], *path]
    first, second = old[0] - 1, new[0] - 1
    while first & 1:
        first, second = first >> 1, second >> 1
    old_root = new_root = path[0]
    for sibling in path[1:]:
        if second == 0:
            return False
        if first & 1 or first == second:
            old_root, new_root = node(sibling, old_root), node(sibling, new_root)
            while first and not first & 1:
                first, second = first >> 1, second >> 1
        else:
            new_root = node(new_root, sibling)
        first, second = first >> 1, second >> 1
    return (old_root, new_root, second) == (old[1], new[1], 0)


def check_pairs(db: Db, keys: Keys, sizes: Sequence[int]) -> None:
    roots = {size: root_at(db, keys, size) for size in sizes}
    for small in sizes:
        [(entry,)] = db.execute("SELECT bytes FROM daybook.log WHERE position = %s", (small,))
        for size in (size for size in sizes if size >= small):
            rows = db.execute("SELECT * FROM daybook.inclusion_proof(%s, %s)", (small, size))
            path = [sibling for (sibling,) in rows]
            check_inclusion(entry, small, size, roots[size], path)
            with pytest.raises(VerificationError):
                check_inclusion(entry + b"!", small, size, roots[size], path)

            rows = db.execute("SELECT * FROM daybook.consistency_proof(%s, %s)", (small, size))
            path = [sibling for (sibling,) in rows]
            assert is_consistent((small, roots[small]), (size, roots[size]), path)
            assert not is_consistent((small, bytes(32)), (size, roots[size]), path)


def test_every_pair_of_sizes_up_to_70(db: Db, keys: Keys) -> None:
    check_pairs(db, keys, range(1, 71))


def test_pairs_across_the_whole_log(db: Db, keys: Keys) -> None:
    [(text,)] = db.execute("SELECT * FROM daybook.checkpoint()")
    last, _ = open_checkpoint(text, keys)
    edges = {(1 << bits) + step for bits in (8, 9, 16, 20, 24) for step in (-1, 0, 1)}
    drawn = random.Random(1).sample(range(1, last), 25)
    check_pairs(db, keys, sorted(size for size in {1, last, *edges, *drawn} if size <= last))
    print(f"checked against a log of {last} entries")


def digest(lists: Iterable[Sequence[str | None]]) -> str:
    hasher = hashlib.sha256()
    for texts in lists:
        hasher.update(len(texts).to_bytes(8, "big"))
        for text in texts:
            encoded = (text or "").encode()
            hasher.update(
                b"\xff" * 8 if text is None else len(encoded).to_bytes(8, "big") + encoded
            )
    return hasher.hexdigest()


def test_a_receipt_is_what_the_manual_says(db: Db, keys: Keys, folder: Path) -> None:
    statement = "SELECT * FROM proved WHERE n < $1"
    receipt = json.loads(daybook("receipt", "--config", str(folder), statement, "4"))
    columns, rows = receipt["answer"]["columns"], receipt["answer"]["rows"]
    assert rows[:4] == [["0", None], ["1", "é"], ["2", None], ["3", "ééé"]]
    answer = digest([[c["name"] for c in columns], [c["type"] for c in columns], *rows])
    position = receipt["position"]
    [(chain,)] = db.execute("SELECT hash FROM daybook.log WHERE position = %s", (position,))

    note = SignedNote.from_text(receipt["signed"])
    assert len(signers(note, keys)) == 3
    assert note.note.splitlines() == [
        "daybook receipt 2",
        f"role {digest([['admin']])}",
        f"statement {digest([[statement]])}",
        f"parameters {digest([['4']])}",
        f"position {position}",
        f"time {receipt['time']}",
        f"horizon {receipt['horizon']}",
        f"chain_hash {chain.hex()}",
        f"checkpoint {digest([[receipt['checkpoint']]])}",
        f"answer {answer}",
        f"now {receipt['time']}",
    ]
    assert receipt["answer_digest"] == answer
    assert open_checkpoint(receipt["checkpoint"], keys) == (position, root_at(db, keys, position))


def test_the_manuals_way_to_save_a_checkpoint(db: Db, folder: Path, tmp_path: Path) -> None:
    manual = (Path(__file__).parents[2] / "docs/evidence.md").read_text().splitlines()
    [recipe] = [line for line in manual if line.endswith("> january.txt")]
    env = os.environ | {"URL": (folder / "admin.url").read_text().strip()}
    subprocess.run(["sh", "-c", recipe], cwd=tmp_path, env=env, check=True)
    saved = (tmp_path / "january.txt").read_text()
    size = int(saved.splitlines()[1])
    assert db.execute("SELECT daybook.checkpoint(%s)", (size,)).fetchall() == [(saved,)]
