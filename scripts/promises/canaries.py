"""Asks every node, all through a run, what it takes for final, and what became of transfers that are signed here: the *canaries*.

Each canary moves one unit from one account to another, so a node's positions say how many it has settled.
"""
import base64
import random
import time

from api import Api
from notes import Line, note, now_ms
from receipts import Reader, first_header
from signer import Signer

MEMBER, BOND, SUPPLY = 900_000, "XS9000000018", 10**9
SOURCE, TARGET = "source", "target"
POLL_SECONDS = 0.4  # Several polls fit in the few seconds for which a returning node is behind.
SEND_SECONDS = 0.5


def block_of(block: Line) -> Line:
    return {"height": int(block["height"]), "iteration": block["iteration"], "hash": block["hash"], "stage": block["stage"]}


class Canaries:
    def __init__(self, owner: Signer, stranger: Signer, addresses: dict[int, str]) -> None:
        self.owner, self.stranger, self.addresses = owner, stranger, addresses
        self.refs: list[str] = []
        self.final: set[str] = set()
        self.last_served_ms: dict[int, int] = {}

    def send(self) -> None:
        """All that are not known to be final go to another relay each time, with one old one, and now and then a theft."""
        signed, apis, draw = {}, {node: Api(address, 1) for node, address in self.addresses.items()}, random.Random(1)
        while True:
            ref = f"CANARY-{len(self.refs):06d}"
            signed[ref] = self.owner.transfer(ref, MEMBER, SOURCE, TARGET, BOND)
            note("canary", ref=ref)
            self.refs.append(ref)
            node = draw.choice([node for node, at_ms in list(self.last_served_ms.items()) if at_ms > now_ms() - 2000] or list(apis))
            waiting = [signed[ref] for ref in self.refs if ref not in self.final]
            apis[node].call("Submit", instructions=waiting[-500:] + [signed[draw.choice(self.refs)]])
            if len(self.refs) % 10 == 0:
                theft = self.stranger.transfer(f"THEFT-{len(self.refs):06d}", MEMBER, SOURCE, TARGET, BOND)
                for status in apis[node].call("Submit", instructions=[theft]).get("statuses", []):
                    note("theft", node=node, stage=status["stage"])
            time.sleep(SEND_SECONDS)


class Watcher:
    """Asks one node one thing at a time, so that its answers are in order."""

    def __init__(self, canaries: Canaries, node: int, admin_address: str) -> None:
        self.canaries, self.node, self.draw = canaries, node, random.Random(node)
        self.api, self.admin = Api(canaries.addresses[node]), Api(admin_address) if admin_address else None
        self.token, self.asked_ms = "", 0

    def ask(self, api: Api, call: str, **request: object) -> Line:
        self.asked_ms = now_ms()
        return api.call(call, self.token if call in ("ListPositions", "GetStatus") else "", **request)

    def note(self, call: str, **fields: object) -> None:
        note(call, node=self.node, asked_unix_ms=self.asked_ms, **fields)

    def watch(self) -> None:
        while True:
            network = self.ask_network(self.api, "GetNetwork")
            if self.admin and self.draw.random() < 0.3:
                self.ask_network(self.admin, "admin")
            if network and (network["relay"] or "observerOf" in network or self.draw.random() < 0.1):
                self.ask_ledger(network["validator"])
            time.sleep(POLL_SECONDS * self.draw.uniform(0.7, 1.3))

    def ask_network(self, api: Api, name: str) -> Line:
        network = self.ask(api, "GetNetwork")
        if network.get("chainId") != self.canaries.owner.chain_id.hex():
            return {}  # Once the bench has ended, another network may take the port.
        final = block_of(network["final"]) if "final" in network else {}
        attested = {"attested": block_of(network["attested"])} if "attested" in network else {}
        self.note(name, is_back=network["voting"] and network["condition"] != "CONDITION_CATCHING_UP", **final, **attested)
        return network

    def ask_ledger(self, index: int) -> None:
        self.token = self.token or self.canaries.owner.token(index)
        for proven in self.ask(self.api, "ListBlocks").get("blocks", []):
            self.note("ListBlocks", **block_of(proven["block"]))
        page = self.ask(self.api, "ListPositions")
        if page:
            self.canaries.last_served_ms[self.node] = now_ms()
            self.note("ListPositions", height=int(page["height"]), held={line["account"]: int(line["quantity"]) for line in page["positions"]})
        refs = self.canaries.refs[:]
        if refs:
            self.ask_refs(sorted({*refs[-6:], *self.draw.choices(refs, k=2)}))
        if refs and page and self.draw.random() < 0.05:
            self.pry(index)

    def ask_refs(self, refs: list[str]) -> None:
        said = {}
        for status in self.ask(self.api, "GetStatus", refs=refs).get("statuses", []):
            ref, block_hash = status["ref"], ""
            if status["receipt"]:
                reader = Reader(base64.b64decode(status["receipt"]).partition(b"\0")[2])
                try:
                    finality, inclusion = reader.sized().hex(), reader.sized().hex()
                    block_hash = first_header(finality).hash.hex()
                except Reader.CUT_SHORT:
                    self.note("garbage", ref=ref)
                    continue
                if ref not in self.canaries.final:
                    self.note("canary-receipt", ref=ref, finality=finality, inclusion=inclusion)
                self.canaries.final.add(ref)
            said[ref] = [status["stage"], int(status["height"]), status["outcome"], block_hash[:16], int(status["forgottenHeight"])]
        if said:
            self.note("GetStatus", said=said)

    def pry(self, index: int) -> None:
        """With no token, one for another node, one that another member has signed, and that member's own."""
        owner, stranger = self.canaries.owner, self.canaries.stranger
        shown = [self.api.call("ListPositions", token) for token in ("", owner.token(index + 1), stranger.token(index, posing_as=MEMBER))]
        statuses = self.api.call("GetStatus", stranger.token(index), refs=self.canaries.refs[:3]).get("statuses", [])
        self.note("privacy", leaked=any(shown) or any(status["stage"] != "STAGE_UNKNOWN" for status in statuses))
