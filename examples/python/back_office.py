"""Send a file of instructions through `tidewater serve`, and book each step, ending and movement once.

    python3 back_office.py ./serve.sock serve.secret instructions.jsonl books.db

A URL will do in place of the socket. Kill it or the service at any moment, and run it again.
"""

import json
import socket
import sqlite3
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import HTTPHandler, ProxyHandler, Request, build_opener

address, secret, source, database = sys.argv[1:]
url = address if "://" in address else "http://localhost"
headers = {"Authorization": "Bearer " + Path(secret).read_text().strip()}
books = sqlite3.connect(database)
books.executescript("""create table if not exists events (cursor, sender, ref, outcome);
    create table if not exists movements (id, account, asset, quantity integer);""")


class SocketConnection(HTTPConnection):
    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(120)
        self.sock.connect(address)


class Handler(HTTPHandler):
    def http_open(self, req: Request) -> HTTPResponse:
        return self.do_open(HTTPConnection if url == address else SocketConnection, req)


def call(path: Callable[[], str], body: bytes | None, read: Callable[[HTTPResponse], bool]) -> None:
    while True:  # To repeat a call is always safe.
        try:
            with build_opener(ProxyHandler({}), Handler).open(Request(url + path(), body, headers), timeout=120) as response:
                if read(response):
                    return
        except (OSError, HTTPException, json.JSONDecodeError) as error:
            if isinstance(error, HTTPError) and not (failure := json.load(error))["retry"]:
                sys.exit(failure["error"])
        time.sleep(0.2)


unbooked: list[str] = []


def check(answer: HTTPResponse) -> bool:
    lines = json.load(answer)["lines"]  # These outcomes are in no event, since they leave nothing on the ledger.
    unbooked.extend(f"{x['ref']}: {x['outcome']}: {x['error']}" for x in lines if x["outcome"] in ("rejected", "ref already used", "not voided"))
    return True


def send(some: list[str]) -> None:
    call(lambda: "/v1/instructions", ("[" + ",".join(some) + "]").encode(), check)


def unread() -> str:
    last = books.execute("select cursor from events order by rowid desc limit 1").fetchone()
    return "/v1/events" + ("?since=" + last[0] if last else "")


def book(stream: HTTPResponse) -> bool:
    for e in map(json.loads, stream):
        if e["type"] == "outcome":  # An event's movements and its cursor are in one transaction.
            outcome = e["receipt"]["outcome" if e["ended"] else "step"]
            books.execute("insert into events values (:cursor, :sender, :ref, :outcome)", e["receipt"] | e | {"outcome": outcome})
            books.executemany("insert into movements values (:id, :account, :asset, :quantity)", e["movements"])
        else:
            books.commit()
        if e["type"] == "end":
            return True
    return False


lines = Path(source).read_text(encoding="utf-8").strip().split("\n")
with ThreadPoolExecutor(20) as pool:
    sending = [pool.submit(send, lines[at : at + 5000]) for at in range(0, len(lines), 5000)]
    while not all(job.done() for job in sending):
        call(unread, None, book)
        time.sleep(0.2)
    for job in sending:
        job.result()
call(unread, None, book)
print(*books.execute("select outcome, count(*) from events group by outcome"))
if unbooked:
    sys.exit("\n".join(unbooked))
