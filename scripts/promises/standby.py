"""Gives some relays two ledger nodes of their own, as docs/operating.md says, and fails whichever is active. Each is on its own loopback address."""
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

from api import FAILURES, Api
from notes import note, now_ms
from office import expect
from probe import admin_address, free_address

# These are over half of the case's seven, so no transfer settles unless their standbys take over. The case has them down at READY_SECONDS.
RELAYS, READY_SECONDS = [0, 1, 2, 3], 5
FIRST, SECOND = HOSTS = "127.0.0.1", "127.0.0.2"
# A validator listens on the API's port too.
VALIDATORS = "127.0.0.3"
# When the active machines fail, and how. Each failure lasts for longer than a transfer may wait.
# The second fail just as the first return. Where they don't, an operator hands back by restarting them.
FAILING = ((24, FIRST, "killed"), (38, SECOND, "killed"), (64, FIRST, "frozen"), (84, SECOND, "restarted"), (90, FIRST, "wiped"),
           (112, SECOND, "restarted"), (118, FIRST, "frozen"), (132, SECOND, "frozen"))
# When the second machines are killed while they stand by.
IDLE_KILLED_SECONDS = 160
AWAY_SECONDS, START_SECONDS = 14, 5


def page(address: str, path: str) -> bytes:
    connection = Api(address).connection
    try:
        connection.request("GET", path)
        return connection.getresponse().read()
    except FAILURES:
        return b""


class Standbys:
    relays = RELAYS

    def __init__(self, home: Path, data: Path, program: Path, seed: int) -> None:
        self.home, self.data, self.program, self.seed = home, data, program, seed
        self.stopped, self.processes = threading.Event(), dict[tuple[int, str], subprocess.Popen]()
        home.mkdir()

    def configure(self, relay: int) -> None:
        """The first machine keeps the relay's ledger and its published addresses."""
        config, key, port = self.data / f"validators/{relay}/config.toml", self.home / f"{relay}.key", free_address().partition(":")[2]
        subprocess.run([self.program, "keygen", "link", "--plain", "--out", key], check=True, capture_output=True)
        text = config.read_text().replace('\nlink = ""', f'\nlink = "{FIRST}:{port}"').replace('\nlink_key = ""', f'\nlink_key = "{key}"')
        config.write_text(text.replace('\nstandby = ""', f'\nstandby = "{SECOND}:{port}"').replace(f'\napi = "{FIRST}', f'\napi = "{VALIDATORS}'))
        for host, own in (FIRST, text.replace('\ndata = "ledger"', f'\ndata = "{config.parent}/ledger"')), (SECOND, text.replace(FIRST, SECOND)):
            (self.home / f"{relay}-{host}").mkdir()
            (self.home / f"{relay}-{host}/config.toml").write_text(own)

    def start(self, relay: int, host: str) -> None:
        home = self.home / f"{relay}-{host}"
        with open(home / "log", "a") as log:
            self.processes[relay, host] = subprocess.Popen([self.program, "ledger-node", "--home", home], stdout=log, stderr=log)

    def is_ready(self, relay: int) -> bool:
        return bool(re.search(rb"\ntidewater_standby_ready\S* 1", page(admin_address(self.data, relay), "/metrics")))

    def is_active(self, relay: int, host: str) -> bool:
        health = page(re.findall(r'admin = "(.*)"', (self.home / f"{relay}-{host}/config.toml").read_text())[-1], "/health")
        return bool(health) and b"stands by" not in health

    def serve(self, start_ms: int) -> None:
        def sleep_until(seconds: float) -> None:
            if self.stopped.wait(max(0, seconds + (start_ms - now_ms()) / 1000)):
                raise SystemExit

        for relay in self.relays:
            self.configure(relay)
        sleep_until(READY_SECONDS)
        for relay in self.relays:
            for host in HOSTS:
                self.start(relay, host)
        self.fail(sleep_until)

    def fail(self, sleep_until: Callable[[float], None]) -> None:
        for seconds, host, how in *FAILING, (IDLE_KILLED_SECONDS, SECOND, "killed"):
            sleep_until(seconds)
            active = FIRST if seconds == IDLE_KILLED_SECONDS else host
            if active == FIRST:
                expect("standbys", f"the relays with a standby that is ready at {seconds} s", RELAYS, list(filter(self.is_ready, RELAYS)))
            expect("standbys", f"the relays that are on {active} at {seconds} s", RELAYS, [relay for relay in RELAYS if self.is_active(relay, active)])
            away = 0 if how == "restarted" else AWAY_SECONDS
            self.strike(RELAYS, host, how == "frozen", away)
            sleep_until(seconds + away)
            for relay in RELAYS:
                if how == "wiped":
                    shutil.rmtree(self.data / f"validators/{relay}/ledger")
                self.revive(relay, host, how == "frozen")

    def strike(self, relays: list[int], host: str, is_pause: bool, seconds: float) -> None:
        expect("standbys", "the machines that ended by themselves", [], [name for name, process in self.processes.items() if process.poll() is not None])
        note("machines-failed", validators=relays, setting="ledger.link" if host == FIRST else "ledger.standby", for_ms=round(1000 * (seconds + START_SECONDS)))
        for relay in relays:
            self.processes[relay, host].send_signal(signal.SIGSTOP if is_pause else signal.SIGKILL)
        for relay in [] if is_pause else relays:
            self.processes.pop((relay, host)).wait()

    def revive(self, relay: int, host: str, is_pause: bool) -> None:
        if is_pause:
            self.processes[relay, host].send_signal(signal.SIGCONT)
        else:
            self.start(relay, host)

    def stop(self) -> None:
        self.stopped.set()
        for process in list(self.processes.values()):
            process.kill()
            process.wait()
