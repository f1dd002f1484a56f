"""The tree and proofs of RFC 6962, section 2.1."""

import hashlib


def leaf(data: bytes) -> bytes:
    return hashlib.sha256(b"\0" + data).digest()


def _node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def _middle(start: int, end: int) -> int:
    return start + (1 << (end - start - 1).bit_length() - 1)


class Tree:
    def __init__(self) -> None:
        self.leaves: list[bytes] = []
        self._large: dict[tuple[int, int], bytes] = {}

    def root(self, start: int, end: int) -> bytes:
        if end - start <= 1:
            return b"".join(self.leaves[start:end])
        if not (digest := self._large.get((start, end))):
            middle = _middle(start, end)
            digest = _node(self.root(start, middle), self.root(middle, end))
            if end - start >= 16:
                self._large[start, end] = digest
        return digest

    def inclusion(self, index: int, start: int, end: int) -> list[bytes]:
        if end - start == 1:
            return []
        middle = _middle(start, end)
        if index < middle:
            return [*self.inclusion(index, start, middle), self.root(middle, end)]
        return [*self.inclusion(index, middle, end), self.root(start, middle)]

    def consistency(self, old_size: int, start: int, end: int) -> list[bytes]:
        if old_size == end:
            return [self.root(start, end)] if start else []
        middle = _middle(start, end)
        if old_size <= middle:
            return [*self.consistency(old_size, start, middle), self.root(middle, end)]
        return [*self.consistency(old_size, middle, end), self.root(start, middle)]
