"""A SeaweedFS server on this machine, to which every validator moves its history as docs/bucket.md says. It needs `weed` on the path."""
import json
import os
import secrets
import shutil
import subprocess
import threading
import time
from http.client import HTTPConnection
from pathlib import Path

from api import FAILURES
from notes import now_ms, spawn, wait_for
from office import expect
from probe import free_address

# The case restarts the validators after the first of these. The store is away between the others.
READY_SECONDS, KILLED_SECONDS, BACK_SECONDS = 10, 85, 105
# A case that changes the key restarts the validators between this and KILLED_SECONDS.
ROTATED_SECONDS = 62
# A node that holds less than this share of what the bucket has must be reading from that.
DROPPED = 0.8
START_SECONDS = 180
SERVER = """weed -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=200
    -volume.minFreeSpace=1GiB -s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket""".split()


def size(directory: Path, pattern: str = "*") -> int:
    return sum(path.stat().st_size for path in directory.rglob(pattern) if path.is_file())


def sleep_until(unix_ms: float) -> None:
    time.sleep(max(0, unix_ms - now_ms()) / 1000)


class Bucket:
    def __init__(self, home: Path, data: Path, program: Path) -> None:
        self.home, self.data, self.program = home, data, program
        self.ports = {f"{part}.port{kind}": free_address().partition(":")[2] for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")}
        self.address, self.stopped, secret = f"127.0.0.1:{self.ports['s3.port']}", threading.Event(), secrets.token_hex(16)
        (home / "store").mkdir(parents=True)
        (home / "store/s3.json").write_text(json.dumps({"identities": [{"name": "checker", "credentials": [{"accessKey": "checker", "secretKey": secret}], "actions": ["Admin"]}]}))
        (home / "credentials").touch(0o600)
        (home / "credentials").write_text(f"AWS_ACCESS_KEY_ID = checker\nAWS_SECRET_ACCESS_KEY = {secret}\n")
        self.server = self.start()
        if not wait_for(self.make_bucket, START_SECONDS):
            self.stop()
            raise SystemExit(f"SeaweedFS has not started: see {home / 'log'}")

    def start(self) -> subprocess.Popen:
        with open(self.home / "log", "a") as log:
            command = [*SERVER, *(f"-{name}={port}" for name, port in self.ports.items())]
            return subprocess.Popen(command, stdout=log, stderr=log, cwd=self.home / "store", env={"PATH": os.environ["PATH"], "HOME": str(self.home)})

    def make_bucket(self) -> bool:
        """The filer makes it for its first file, and asks for no signature."""
        connection = HTTPConnection("127.0.0.1", int(self.ports["filer.port"]), timeout=30)
        try:
            for method, body in ("PUT", bytes(1 << 16)), ("DELETE", None):
                connection.request(method, "/buckets/history/probe", body)
                response = connection.getresponse()
                response.read()
                if response.status >= 300:
                    return False
        except FAILURES:
            return False
        return True

    def stop(self) -> None:
        self.stopped.set()
        self.server.kill()

    def command(self, *words: str | Path) -> str:
        """Its complaint, if it fails."""
        done = subprocess.run([self.program, "bucket", *words, "--home", self.data / "validators/0"], capture_output=True, text=True)
        return (done.stdout + done.stderr)[-400:] if done.returncode else ""

    def configure(self) -> None:
        settings = {"endpoint": f"http://{self.address}", "name": "history", "credentials": self.home / "credentials", "key": self.home / "bucket.key"}
        for config in self.data.glob("validators/*/config.toml"):
            before, heading, after = config.read_text().partition("\n[bucket]\n")
            for name, value in settings.items():
                after = after.replace(f'\n{name} = ""', f'\n{name} = "{value}"', 1)
            config.write_text(before + heading + after)

    def give_back(self, devnet: subprocess.Popen, validators: int) -> None:
        """A devnet writes the configurations anew as it starts, so its nodes begin without the bucket."""
        self.configure()
        assert devnet.stdin
        os.write(devnet.stdin.fileno(), "".join(f"kill {validator}\n" for validator in range(validators)).encode() + b"restart\n")
        time.sleep(READY_SECONDS)

    def serve(self, start_ms: int) -> None:
        self.configure()
        expect("bucket", "it is set up in time", True, wait_for(lambda: not self.command("init", "--recovery-key", self.home / "recovery.txt"), READY_SECONDS - 2))
        sleep_until(start_ms + 1000 * KILLED_SECONDS)
        self.server.kill()
        if not self.stopped.wait(BACK_SECONDS - KILLED_SECONDS):
            self.server = self.start()

    def check(self) -> None:
        expect("bucket", "`bucket check` complains of", "", self.command("check"))
        expect("bucket", "`bucket rehearse` complains of", "", self.command("rehearse", "--recovery-key", self.home / "recovery.txt"))
        stored, kept = size(self.home / "store", "history_*.dat"), [size(chain) for chain in self.data.glob("validators/*/ledger/chain")]
        expect("bucket", f"of nodes with {kept} bytes of blocks, some have dropped what is in the bucket's {stored}", True, min(kept) < DROPPED * stored)


class RotatedBucket(Bucket):
    """Its key is changed under load, and the store fails just as the old objects are being encrypted again."""

    def serve(self, start_ms: int) -> None:
        serving = spawn(super().serve, start_ms)
        sleep_until(start_ms + 1000 * ROTATED_SECONDS)
        shutil.copy(self.home / "bucket.key", self.home / "old.key")
        (self.home / "recovery.txt").rename(self.home / "old.txt")
        expect("bucket", "`bucket rotate` complains of", "", self.command("rotate", "--recovery-key", self.home / "recovery.txt"))
        sleep_until(start_ms + 1000 * KILLED_SECONDS - 200)
        self.command("reencrypt")
        serving.join()
        expect("bucket", "`bucket reencrypt` ends well once the store is back", True, wait_for(lambda: not self.command("reencrypt"), 30))

    def check(self) -> None:
        super().check()
        expect("bucket", "the old recovery key is refused", True, bool(self.command("rehearse", "--recovery-key", self.home / "old.txt")))
        (self.home / "old.key").replace(self.home / "bucket.key")
        expect("bucket", "the old key is refused", True, bool(self.command("check")))
        (self.home / "bucket.key").unlink()
        expect("bucket", "a recovered key's complaints", "", self.command("recover", "--recovery-key", self.home / "recovery.txt") + self.command("check"))
