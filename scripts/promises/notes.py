"""The checker's own part of a record: a line of JSON on standard output for each thing that its clients send or get back."""
import json
import sys
import threading
import time
from collections.abc import Callable
from datetime import datetime, timezone
from typing import Any

Line = dict[str, Any]

_writing = threading.Lock()


def now_ms() -> int:
    return int(time.time() * 1000)


def ms_of(text: str) -> int:
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def text_of(unix_ms: int) -> str:
    """To the second."""
    return f"{datetime.fromtimestamp(unix_ms // 1000, timezone.utc):%Y-%m-%dT%H:%M:%SZ}"


def note(call: str, **fields: object) -> None:
    with _writing:
        sys.stdout.write(json.dumps({"unix_ms": now_ms(), "call": call, **fields}) + "\n")
        sys.stdout.flush()


def spawn(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_for(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True
