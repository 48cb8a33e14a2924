"""Signs transfers and tokens as docs/specification/encoding.md says. Its Ed25519 is slow and leaks timings, so it is only for throwaway keys."""
import base64
import functools
import hashlib
import itertools
import json
import struct
from pathlib import Path

from notes import now_ms

HOUR_MS = 3_600_000
# The curve of RFC 8032, with points in extended coordinates.
Point = tuple[int, int, int, int]
P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
TWICE_D = 2 * -121665 * pow(121666, -1, P) % P
BASE_X, BASE_Y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P


def add(a: Point, b: Point) -> Point:
    e, f = (a[1] - a[0]) * (b[1] - b[0]) % P, (a[1] + a[0]) * (b[1] + b[0]) % P
    c, d = a[3] * b[3] * TWICE_D % P, 2 * a[2] * b[2] % P
    e, f, g, h = f - e, d - c, d + c, f + e
    return e * f % P, g * h % P, f * g % P, e * h % P


DOUBLINGS = list(itertools.accumulate(range(255), lambda point, _: add(point, point), initial=(BASE_X, BASE_Y, 1, BASE_X * BASE_Y % P)))


def times_base(scalar: int) -> bytes:
    x, y, z, _ = functools.reduce(add, (point for bit, point in enumerate(DOUBLINGS) if scalar >> bit & 1))
    z = pow(z, -1, P)
    return (y * z % P | (x * z % P & 1) << 255).to_bytes(32, "little")


def reduced(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % L


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def text(value: str) -> bytes:
    return number(len(value.encode())) + value.encode()


class Signer:
    def __init__(self, key_file: Path, chain_id: str) -> None:
        key = json.loads(key_file.read_text())
        digest = hashlib.sha512(bytes.fromhex(key["signing_secret"])).digest()
        self.member: int = key.get("member", 0)
        self.chain_id = bytes.fromhex(chain_id)
        self.scalar, self.prefix = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254, digest[32:]
        self.public = times_base(self.scalar)

    def sign(self, message: bytes) -> bytes:
        nonce = reduced(self.prefix + message)
        point = times_base(nonce)
        return point + ((nonce + reduced(point + self.public + message) * self.scalar) % L).to_bytes(32, "little")

    def token(self, validator: int, posing_as: int | None = None) -> str:
        claims = struct.pack(">QQIQ", self.member if posing_as is None else posing_as, 0, validator, now_ms() + HOUR_MS)
        return base64.urlsafe_b64encode(claims + self.sign(b"tidewater token 1\0" + self.chain_id + claims)).decode().rstrip("=")

    def transfer(self, ref: str, member: int, source: str, target: str, bond: str, demands_dispatch: bool = False) -> str:
        """One unit between two accounts of that member, whether or not this is its key. It is in base 64, for `Submit`."""
        terms = b"\1" + text(ref) + number(member) + text(source) + number(member) + text(target) + text(bond) + number(1)
        signed, signer = terms + number(0) + number(now_ms() + HOUR_MS), number(member) + number(0) + number(1 if demands_dispatch else now_ms())
        return base64.b64encode(signed + b"\1" + signer + self.sign(b"tidewater instruction 2\0" + self.chain_id + signed + signer)).decode()

    def dispatch(self, envelope: str, sent_ms: int) -> str:
        """Both are in base 64. It names no relay."""
        sealed, sending = base64.b64decode(envelope), number(self.member) + number(0) + number(sent_ms) + number(0)
        signature = self.sign(b"tidewater dispatch 2\0" + self.chain_id + hashlib.sha256(sealed).digest() + sending)
        return base64.b64encode(b"\0\0" + sending + signature + sealed).decode()
