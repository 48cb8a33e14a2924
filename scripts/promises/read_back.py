"""Reads the chain and members' histories back, once every node has been killed and started again."""
import math
import time
from collections.abc import Iterable

from api import Api
from notes import Line, note, wait_for
from signer import Signer

RETURN_SECONDS, REPAIR_SECONDS = 40, 120


class Nodes:
    def __init__(self, addresses: dict[int, str]) -> None:
        self.apis = {node: Api(address, 10) for node, address in addresses.items()}

    def highest(self) -> int:
        return max(int(api.call("GetNetwork").get("final", {}).get("height", 0)) for api in self.apis.values())

    def await_receipt(self, signer: Signer, bond: str) -> bool:
        """The transfer is between accounts that don't exist, so it moves nothing."""
        transfer = signer.transfer("AFTERWARDS", signer.member, "nowhere", "nowhere", bond)

        def has_receipt() -> bool:
            return any(status["receipt"] for api in self.apis.values() for status in api.call("Submit", instructions=[transfer]).get("statuses", []))

        has_moved = wait_for(has_receipt, RETURN_SECONDS)
        note("restarted", has_moved=has_moved)
        return has_moved

    def read_chain(self) -> None:
        """Each block comes from the first node that has it."""
        proofs: list[str] = []
        until = self.highest() or math.inf

        def is_whole() -> bool:
            for api in self.apis.values():
                while len(proofs) < until and (blocks := api.call("ListBlocks", fromHeight=len(proofs) + 1, limit=256).get("blocks")):
                    proofs.extend(block["finality"] for block in blocks)
            return len(proofs) >= until

        wait_for(is_whole, RETURN_SECONDS / 4)
        note("chain", proofs=proofs)
        note("accused", validators=sorted({line["validator"] for api in self.apis.values() for line in api.call("ListEvidence").get("evidence", [])}))

    def repairing(self) -> list[int]:
        return [node for node, api in self.apis.items() if api.call("GetNetwork").get("condition") == "CONDITION_REPAIRING"]

    def find_archives(self, signer: Signer) -> None:
        """Those that give the first block, and one member's whole history. An archive that has lost its disk first gets time to fetch those."""
        wait_for(lambda: not self.repairing(), REPAIR_SECONDS)
        has_all = [node for node, api in self.apis.items() if api.call("ListBlocks", fromHeight=1) and api.stream("Feed", signer.token(node), detail="DETAIL_KEYS")]
        note("archives", validators=has_all, repairing=self.repairing())

    def whole_feed(self, signer: Signer, deadline: float) -> list[Line]:
        """Only an archive may have it, and that may return a moment after the first receipt."""
        pages: list[Line] = []

        def is_read() -> bool:
            pages[:] = next(filter(None, (api.stream("Feed", signer.token(node)) for node, api in self.apis.items())), [])
            return bool(pages)

        wait_for(is_read, deadline - time.monotonic())
        return pages

    def read_feeds(self, signers: Iterable[Signer]) -> None:
        deadline = time.monotonic() + 10
        for signer in signers:
            pages = self.whole_feed(signer, deadline)
            outcomes = [
                line["fields"] | {"number": int(line["number"]), "height": int(line["height"]), "block_ms": int(line["timeMs"])}
                for page in pages
                for line in page["outcomes"]
            ]
            note("feed", member=signer.member, outcomes=outcomes, complete_height=int(pages[-1]["completeHeight"]) if pages else 0)
