"""A member's ISO 20022 gateway, which is killed or runs out of disk every few seconds, and the back office's side of its directories."""
import contextlib
import itertools
import random
import resource
import sys
import time

from notes import note, spawn
from office import Office

INSTRUCTION = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>{ref}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>{way}</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
<TradDtls><SttlmDt><Dt><Dt>{date}</Dt></Dt></SttlmDt></TradDtls><FinInstrmId><ISIN>{bond}</ISIN></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>1000</FaceAmt></Qty></SttlmQty><SfkpgAcct><Id>{account}</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><HldInd><Ind>{hold}</Ind></HldInd><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp><PrtlSttlmInd>{partial}</PrtlSttlmInd></SttlmParams>
<{side}><Pty1><Id><PrtryId><Id>{other}</Id><Issr>TDWR</Issr></PrtryId></Id><SfkpgAcct><Id>{their_account}</Id></SfkpgAcct></Pty1></{side}>
<SttlmAmt><Amt Ccy="{currency}">999.99</Amt><CdtDbtInd>{sign}</CdtDbtInd></SttlmAmt></SctiesSttlmTxInstr></Document>"""
HOLD = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.10"><SctiesSttlmCondsModReq><SfkpgAcct><Id>{account}</Id></SfkpgAcct>
<ReqDtls><Ref><AcctOwnrTxId>{ref}</AcctOwnrTxId></Ref><HldInd><Ind>{hold}</Ind></HldInd></ReqDtls></SctiesSttlmCondsModReq></Document>"""
CANCEL = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.002.07"><SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>{ref}</TxId>
<SctiesMvmntTp>{way}</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId></AcctOwnrTxId><SfkpgAcct><Id>{account}</Id></SfkpgAcct></SctiesTxCxlReq></Document>"""


def fill_disk(process_id: int, largest_file: int) -> None:
    """Only Linux can set another process's limits."""
    if sys.platform == "linux":
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (largest_file, largest_file))


class Gateway:
    def __init__(self, office: Office, member: int, seed: int) -> None:
        self.office, self.member, self.directory = office, member, office.home / f"{member}/gateway"
        self.sent, self.is_spared = itertools.count(), False
        # Each is a file's name, and then its contents.
        self.replies: list[str] = []
        for name in "inbox", "outbox":
            (self.directory / name).mkdir(parents=True)
        spawn(self.suffer, random.Random(seed + member))
        spawn(self.collect)

    def suffer(self, draw: random.Random) -> None:
        # Without the date it would report nothing from before the first life that lasts long enough to make its state.
        command = f"iso20022 gateway {self.member}/gateway --replay-from {self.office.date(self.office.first_ms)}"
        while True:
            is_last = self.is_spared
            with open(self.directory.with_suffix(".log"), "a") as log:
                process = self.office.start(self.member, command, log.fileno())
            end, is_full = time.monotonic() + draw.choice([0.3, 3, 8, 20]) * draw.uniform(0.3, 1), draw.random() < 0.2 and not is_last
            if is_full:
                with contextlib.suppress(OSError):
                    fill_disk(process.pid, max((path.stat().st_size for path in self.directory.glob("state/*")), default=0) + draw.randrange(3000))
            while (is_last or time.monotonic() < end and not self.is_spared) and process.poll() is None:
                self.office.sleep(0.05)
            self.office.sleep(0)
            note("gateway-life", member=self.member, ended_by_itself=None if is_full else process.poll())
            process.kill()
            process.wait()
            self.office.sleep(0 if self.is_spared else draw.choice([0, 0, 1, 4]))

    def collect(self) -> None:
        while True:
            for path in sorted((self.directory / "outbox").glob("[0-9]*.xml")):
                xml = "".join(line.strip() for line in path.read_text().splitlines())
                path.unlink()
                note("reply", member=self.member, name=path.name, xml=xml)
                self.replies.append(path.name + xml)
            self.office.sleep(0.1)

    def send(self, xml: str) -> str:
        name = f"m{next(self.sent):05d}"
        note("message", member=self.member, name=name, xml=xml)
        path = self.directory / f"inbox/{name}.part"
        path.write_text(xml)
        path.rename(path.with_suffix(".xml"))
        return name

    def having(self, *parts: str) -> list[str]:
        return [reply for reply in self.replies[:] if all(part in reply for part in parts)]

    def wait(self, *parts: str) -> str:
        while not self.having(*parts):
            self.office.sleep(0.2)
        return self.having(*parts)[0]
