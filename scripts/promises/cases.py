"""The cases that play.py knows."""
from collections.abc import Sequence
from dataclasses import dataclass, replace

import collateral_stories
import day_stories
import default_stories
import gateway_stories
import governance_stories
import mishaps
import night_stories
import payout_stories
import roulette
import trade_stories
import user_stories
from bucket import Bucket, RotatedBucket
from mishaps import DAY_MS, Faults, Mishap, Table, at_start, midnight, orphan
from schedule import at
from standby import Standbys
from story import Plot

STORIES = *payout_stories.PLOTS, *gateway_stories.PLOTS, *governance_stories.PLOTS, *user_stories.PLOTS, *trade_stories.PLOTS, *trade_stories.OF_FORMAT_2
MARKET = *collateral_stories.PLOTS, *day_stories.PLOTS, user_stories.colleagues


@dataclass(frozen=True)
class Case:
    # A function, the name of one of schedule.py's, or nothing if the workload's scenario has the faults.
    faults: Mishap | str = ""
    validators: int = 30
    rate: int = 500
    seconds: int = 150
    # Without these or a flag of the workload, they are drawn.
    stakes: Sequence[int] = ()
    # With 0, each member has its own.
    clients: int = 0
    # More flags for `tidelab workload`, for the network, and for probe.py.
    workload: str = "--lifecycle 0.3"
    network: str = ""
    probe: str = ""
    # Rows to add to the workload's. With `reuses`, some of its refs also come again much later, with their own terms and with others.
    holdings: Sequence[str] = ()
    rows: Sequence[str] = ()
    reuses: bool = False
    stories: Sequence[Plot] = ()
    told_once: Sequence[Plot] = ()
    bucket: type[Bucket] | None = None
    standbys: type[Standbys] | None = None
    # The program that operators run can't start a chain that has gone on to the bench's made-up version.
    can_restart: bool = True
    # How it steps outside the assumptions of docs/specification/promises.md, if it does.
    beyond: str = ""
    # The checks that can't apply, since the documents promise a halt.
    unpromised: Sequence[str] = ()


def quick(_: Table) -> Faults:
    """The stall comes last, since a change counts as stuck only after 40 s with 70% connected."""
    outage = [at(4, "kill", [0], power_loss=True), at(7, "restart", [0]), at(18, "restart_empty_disk", [4])]
    return [at(1, "set_stake", [6], stakes=[1]), *outage, at(50, "pause", [1, 2, 3]), at(53, "resume", [1, 2, 3])]


def small(faults: Mishap | str, seconds: int, network: str = "", beyond: str = "") -> Case:
    return Case(faults, rate=200, seconds=seconds, workload="", network=network, beyond=beyond)


DAYS, FORGETFUL = "--day 20s", " --parameter refs_kept=2000"
# Relays prune whole segments of 12 MiB or more, and may keep 1,024 more heights for an archive.
PRUNING = FORGETFUL + " --keep-blocks 64 --block-interval 200ms --round-trips 0s"
RANDOM_REFS = "--lifecycle 0.3 --random-refs 0.25 --members 20"
CHAOS = Case(mishaps.chaos, 18, 200, 140, network="--day 10s --block-interval 600ms --parameter checkpoint_interval=8", stories=STORIES)
COLLATERAL = Case(
    mishaps.outages, 18, 400, workload="", network="--day 15s --dvp-cutoff 16:00 --block-interval 600ms",
    stories=(*day_stories.AT_CUT_OFFS, *MARKET),
)
DEFAULT = Case(
    mishaps.outages, 10, 50, workload="--stake equal --members 10", stories=default_stories.PLOTS,
    network=f"--day 15s --block-interval 600ms --key-recovery-delay {default_stories.NOTICE_SECONDS}s",
)
BUCKET = Case(mishaps.into_a_bucket, 7, 2500, 190, workload="--stake equal --random-refs 0.25 --members 20", network=DAYS + PRUNING, reuses=True, told_once=STORIES, bucket=Bucket)
FORGERY = Case("", 18, 200, 60, workload="", network="--observers 1", probe="--observer", beyond="over a third forges")
CASES = {
    # The trade SHORT waits until COVER covers it. The workload's own that wait are netted, or lapse.
    "quick": Case(
        quick, 7, 40, 54, workload="--stake equal --members 5 --accounts 50 --bonds 10 --lifecycle 0.5", network="--block-interval 400ms --day 10s",
        holdings=["0,9001,US0378331005,10"],
        rows=["10000,SHORT,FOP,0,9002,1,9003,US0378331005,10,,,,40000", "20000,COVER,FOP,0,9001,0,9002,US0378331005,10,,,,"],
        told_once=(*MARKET, *STORIES),
    ),
    "outages": Case(mishaps.outages, network=DAYS, stories=STORIES),
    "thirds": Case(mishaps.thirds, network=DAYS, stories=STORIES),
    "desks-churn": Case("churn-{seed}", rate=300, network=DAYS, stories=STORIES),
    "desks-forgotten": Case("random-{seed}", rate=300, workload=RANDOM_REFS, network=DAYS + FORGETFUL, stories=STORIES),
    "blackouts": Case("blackouts", network=DAYS, stories=STORIES),
    "amnesia": Case("amnesia", network=DAYS, stories=STORIES),
    "chaos": CHAOS,
    "chaos-forgotten": replace(CHAOS, workload=RANDOM_REFS, network=CHAOS.network + FORGETFUL),
    "collateral": COLLATERAL,
    "collateral-blackouts": replace(COLLATERAL, faults="blackouts"),
    "collateral-chaos": replace(COLLATERAL, faults=mishaps.chaos),
    "collateral-power": replace(COLLATERAL, faults=mishaps.power_cuts, validators=7, workload="--stake equal", stories=(*collateral_stories.PLOTS, user_stories.colleagues)),
    "lasting-debts": Case(mishaps.absence, 7, 100, 110, workload="--stake equal", network="--day 1s --block-interval 600ms", told_once=[collateral_stories.lasting_debt] * 2),
    # The load ends before the first cut-off, since the audit knows none that operators set.
    "set-cutoffs": Case(mishaps.power_cuts, 7, 500, 12, workload="--stake equal", network="--day 16s --block-interval 600ms", probe="--no-issuer", told_once=[day_stories.new_cut_offs]),
    "default": DEFAULT,
    "default-power": replace(DEFAULT, faults=mishaps.power_cuts, validators=7),
    "drafts": Case(mishaps.thirds, 18, 200, network="--day 1h", stories=[trade_stories.drafts]),
    "standbys": Case(mishaps.with_standbys, 7, 1000, 190, workload="--stake equal --lifecycle 0.3", network=DAYS + " --round-trips 0s", told_once=MARKET, standbys=Standbys),
    "twin-roulette": Case(roulette.of_validators, 4, 1000, roulette.SECONDS, stakes=roulette.STAKES, network="--round-trips 0s", standbys=roulette.Roulette),
    "observers": Case(mishaps.outages, 18, network="--observers 2", probe="--observer"),
    "forge-36": replace(FORGERY, faults=mishaps.forgery("forge", 36)),
    "forge-results-36": replace(FORGERY, faults=mishaps.forgery("forge_results", 36)),
    "forge-55": replace(FORGERY, faults=mishaps.forgery("forge", 55), can_restart=False, unpromised=("answered", "no-crash")),
    "horizon": Case("", rate=200, seconds=80, workload=RANDOM_REFS, network=FORGETFUL, reuses=True),
    "lost-archives": Case(mishaps.lost_archives, 7, 2000, 170, workload="--stake equal --random-refs 0.25 --members 20", network=DAYS + PRUNING, reuses=True, told_once=STORIES),
    "bucket": BUCKET,
    "bucket-rotation": replace(BUCKET, faults=mishaps.new_bucket_key, bucket=RotatedBucket),
    "governance": Case(mishaps.culprit, 18, 200, 120, network=DAYS, stories=governance_stories.PLOTS, told_once=[governance_stories.retraction, governance_stories.conviction]),
    "new-version": Case("", rate=200, seconds=110, workload="--scenario rolling-upgrade", can_restart=False),
    # Left alone, the bench would choose a calendar and a quota for a night, and the devnet would take it for another network.
    "night": Case("", 7, 500, workload="--stake equal --scenario night --dated 100000 --accounts 200000 --bonds 10000", network="--day 1h --max-open 200000"),
    "night-desks": Case(
        "", 7, 200, 120, workload="--stake equal --scenario night --dated 250000 --accounts 500000 --bonds 25000", network="--day 1h --max-open 500000", told_once=night_stories.PLOTS,
    ),
    "crowd": Case(mishaps.absence, 18, 200, 80, network=DAYS, told_once=[payout_stories.crowd]),
    "long-stall": replace(small(mishaps.long_stall, 190), rate=20),
    # A relay keeps the blocks since its oldest checkpoint, and two segments more. So it stops growing only after four minutes.
    "pruning": Case("", 7, 3000, 450, workload="--stake equal --fixed-positions --members 20", network=PRUNING + " --parameter checkpoint_interval=4"),
    "sleepers": Case("sleepers", 40),
    "brink": Case("brink"),
    "stale": Case("stale", 48, 300),
    "logjam": Case("logjam"),
    "turncoats": Case("turncoats", rate=300),
    "backlog": Case(mishaps.backlog, 60, 3000, 80, network="--parameter max_block_batches=256"),
    "stampede": Case(mishaps.stampede, 80, 300, 100, network="--force-emergency"),
    "full-rate": Case(mishaps.absence, 100, 3000, 80, workload="--stake solana"),
    "emergency": Case(mishaps.absence, 60, seconds=80, network="--force-emergency --observers 1"),
    "miscompute": Case("", seconds=70, workload="--scenario bad-upgrade"),
    "frozen": Case(mishaps.frozen, seconds=85),
    "rot": Case(mishaps.rot, seconds=110, network=DAYS),
    "orphan-no-cut": small(orphan(blip=False), 70),
    "rollback-30": small(mishaps.rollback(30), 95),
    "siege": Case("siege", beyond="floods"),
    "siege-3000": Case("siege", rate=3000, beyond="floods"),
    "flood": Case(mishaps.flood, seconds=80, beyond="floods"),
    "starved": Case(mishaps.starved(0.1), rate=3000, seconds=60, workload="", beyond="slow machines"),
    "stuck": Case(mishaps.starved(0.005), seconds=60, beyond="slow machines"),
    "skewed": Case("skewed", beyond="wrong clocks"),
    "midnight-slow": small(midnight(-30_000), 110, "--day 60s", "wrong clocks"),
    "midnight-fast": small(midnight(30_000), 110, "--day 60s", "wrong clocks"),
    "wrong-date": small(midnight(DAY_MS, 50), 60, beyond="wrong clocks"),
    "wrong-date-start": small(at_start(midnight(DAY_MS, 50)), 60, beyond="wrong clocks"),
    "leap": small(mishaps.leap, 40, beyond="wrong clocks"),
    "leap-start": small(at_start(mishaps.leap), 40, beyond="wrong clocks"),
    "orphan": small(orphan(blip=True), 70, beyond="over a third loses disks"),
    "orphan-reserve": small(orphan(blip=True, with_reserve=True), 70, beyond="over a third loses disks"),
    "wiped": small(mishaps.wiped, 60, beyond="over a third loses disks"),
    "rollback-36": small(mishaps.rollback(36), 95, beyond="over a third is rolled back"),
}
