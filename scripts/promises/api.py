"""The desks' API as JSON, as docs/api.md gives it, with none of the project's clients in between."""
import http.client
import json
import ssl
import struct
from pathlib import Path

from notes import Line
from record import read_csv

FAILURES = OSError, http.client.HTTPException, ValueError, struct.error


def read_addresses(data: Path) -> dict[int, str]:
    return {int(row["validator"]): row["api"] for row in read_csv(data / "addresses.csv")}


class Api:
    """One connection to one node. A paused node never answers, so each call has a timeout."""

    def __init__(self, address: str, timeout: float = 2) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if address.startswith("https://"):
            self.connection = http.client.HTTPSConnection(address.removeprefix("https://"), context=context, timeout=timeout)
        else:
            self.connection = http.client.HTTPConnection(address, timeout=timeout)

    def post(self, name: str, body: bytes, kind: str, token: str) -> http.client.HTTPResponse:
        # These times have the node wait for no block, which lets the checker see what it says during faults too.
        sent_at = "1" if name == "Submit" else "0"
        headers = {"Content-Type": kind, "Tidewater-Sent-At": sent_at} | ({"Authorization": f"Bearer {token}"} if token else {})
        self.connection.request("POST", f"/tidewater.v1.DeskService/{name}", body, headers)
        return self.connection.getresponse()

    def call(self, name: str, token: str = "", **request: object) -> Line:
        """The answer, or an empty one if the node refuses or is away."""
        try:
            response = self.post(name, json.dumps(request).encode(), "application/json", token)
            body = response.read()
            return json.loads(body) if response.status == 200 else {}
        except FAILURES:
            self.connection.close()
            return {}

    def stream(self, name: str, token: str, **request: object) -> list[Line]:
        """All the messages of a stream that ends well, and otherwise none."""
        body, messages = json.dumps(request).encode(), []
        try:
            response = self.post(name, struct.pack(">BI", 0, len(body)) + body, "application/connect+json", token)
            while response.status == 200:
                is_last, length = struct.unpack(">BI", response.read(5))
                message = json.loads(response.read(length))
                if is_last:
                    return [] if "error" in message else messages
                messages.append(message)
        except FAILURES:
            pass
        finally:
            self.connection.close()
        return []
