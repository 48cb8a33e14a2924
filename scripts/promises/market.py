"""Holds the desks' feeds and receipts against the rules for links, repos, pledges and the business day, whatever the stories expected."""
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from afterwards import chain, desk_receipts
from books import legs, movements, time_of, whole_feeds
from collateral_stories import CASH
from days import Calendar
from notes import Line, ms_of
from office import DESKS, ISSUER, MEMBERS
from record import Record, Verdict, as_of

Ref = tuple[str, str]
PLEDGED = "~pledge~"
# The kinds that have the cut-off for cash, and those that have the other.
WITH_CASH = "DVP", "DELIVER", "RECEIVE", "PAY", "CLAIM"
FREE = "FOP", "DELIVER_FREE", "RECEIVE_FREE"
FAILING = {"awaiting securities": "failing for lack of securities", "partly settled": "failing for lack of securities", "awaiting cash": "failing for lack of cash"}


def desk_feeds(record: Record) -> list[Line]:
    return [feed for member, feed in whole_feeds(record).items() if member in DESKS]


def histories(record: Record) -> dict[Ref, list[Line]]:
    """The outcomes of each instruction, from its sender's feed."""
    found = defaultdict(list)
    for feed in desk_feeds(record):
        for outcome in (outcome for outcome in feed["outcomes"] if outcome["sender"] == str(feed["member"]) and outcome["kind"] not in ("INTEREST", "PRINCIPAL")):
            found[outcome["sender"], outcome["ref"]].append(outcome)
    return dict(found)


def moves(outcome: Line) -> bool:
    return any(quantity for _, _, quantity in legs(outcome))


def links(record: Record) -> list[Verdict]:
    verdict, told = Verdict("linked-groups"), histories(record)
    for (sender, ref), outcomes in told.items():
        for link in (link for link in ("with", "after") if link in outcomes[0]):
            own, other = ([outcome for outcome in history if moves(outcome) and "leg" not in outcome] for history in (outcomes, told.get((sender, outcomes[0][link]), [])))
            if link == "after":
                verdict.expect(not own or other and other[-1].get("outcome", "settled") == "settled" and other[-1]["number"] < own[0]["number"], ref, "moved before", outcomes[0][link])
            elif len(outcomes) > 1 or own:
                is_whole = len(own) <= 1 and all(outcome.get("moved_quantity", outcome.get("quantity")) == outcome.get("quantity") for outcome in own)
                places = [[(outcome["height"], time_of(outcome)) for outcome in moved] for moved in (own, other)]
                verdict.expect(is_whole and places[0] == places[1], ref, "and", outcomes[0][link], "moved at", places)
    return [verdict]


def repos(record: Record) -> list[Verdict]:
    verdict = Verdict("repo-legs")
    for ref, outcomes in histories(record).items():
        moved = [outcome for outcome in outcomes if moves(outcome)]
        if "closing_due" in outcomes[0] and (moved or any("leg" in outcome for outcome in outcomes)):
            terms = outcomes[0]
            given = [(outcome.get("step") or outcome["outcome"], time_of(outcome) >= ms_of(terms["closing_due"]), outcome.get("moved_quantity"), outcome.get("moved_amount")) for outcome in moved]
            expected = [("repo opened", False, terms["quantity"], terms["amount"]), ("settled", True, terms["quantity"], terms["closing_amount"])]
            verdict.expect(given in (expected[:1], expected), ref, "has moved", given)
    return [verdict]


def pledges(record: Record) -> list[Verdict]:
    """What is pledged leaves only by its taker's instruction, or a repayment."""
    verdict = Verdict("pledged-stays")
    for outcome in (outcome for feed in desk_feeds(record) for outcome in feed["outcomes"]):
        for side, _, quantity in legs(outcome):
            taker = outcome.get(f"{side}_account", "").partition(PLEDGED)[2]
            if taker.isdigit() and quantity < 0:
                verdict.expect(outcome["kind"] == "PRINCIPAL" or (outcome["kind"], outcome["sender"]) == ("END_PLEDGE", taker), outcome)
    return [verdict]


def overdrafts(verdict: Verdict, feed: Line) -> None:
    held = Counter()
    for is_netted, neighbours in itertools.groupby(feed["outcomes"], lambda outcome: "netted" in outcome):
        for outcomes in [list(neighbours)] if is_netted else ([outcome] for outcome in neighbours):
            moved = list(movements(feed | {"outcomes": outcomes}))
            for movement in moved:
                held[movement.account, movement.asset] += movement.quantity
            verdict.expect(all(held[movement.account, movement.asset] >= 0 for movement in moved), "member", feed["member"], "is overdrawn by", outcomes[-1])


def changes_of_supply(feed: Line) -> Iterator[tuple[Line, str, int]]:
    for outcome in (outcome for outcome in feed["outcomes"] if outcome.get("outcome") == "settled"):
        if sign := {"ISSUE": 1, "FUND": 1, "REDEEM": -1, "WITHDRAW": -1}.get(outcome["kind"]):
            yield outcome, outcome.get("isin") or outcome["currency"], sign * int(outcome.get("quantity") or outcome["amount"])


def totals(record: Record) -> list[Verdict]:
    """No position is ever overdrawn, a `TOTAL` is what has been created, and in the end the members hold just that."""
    verdict, feeds = Verdict("conservation"), {feed["member"]: feed for feed in desk_feeds(record)}
    for feed in feeds.values():
        overdrafts(verdict, feed)
    if feeds.keys() >= set(MEMBERS):
        created = list(changes_of_supply(feeds[ISSUER]))
        proven = [outcome for outcome in feeds[ISSUER]["outcomes"] if outcome["kind"] == "TOTAL" and outcome.get("outcome") == "settled"]
        for total in proven:
            supply = sum(change for outcome, asset, change in created if asset == total["asset"] and outcome["number"] < total["number"])
            verdict.expect(int(total.get("total_amount" if total["asset"] == CASH else "total_quantity", 0)) == supply, total, "should be", supply)
        held = Counter()
        for movement in (movement for feed in feeds.values() for movement in movements(feed)):
            held[movement.asset] += movement.quantity
        for asset in {total["asset"] for total in proven}:
            verdict.expect(held[asset] == sum(change for _, other, change in created if other == asset), "the members hold", held[asset], "of", asset)
    return [verdict]


def business_dates(record: Record) -> list[Verdict]:
    verdict, calendar = Verdict("business-dates"), Calendar(record.genesis)
    for receipt in [*desk_receipts(record), *(sample["receipt"] for sample in record.lines("receipts"))]:
        expected = calendar.date(ms_of(receipt.get("as_of") or receipt["block_time"]))
        verdict.expect(receipt.get("business_date") == expected, receipt["ref"], "has the date", receipt.get("business_date"), "and not", expected)
    return [verdict]


def cut_offs(record: Record) -> list[Verdict]:
    """Trades move only while the network is open for them, and one that is short at its cut-off fails at that very time."""
    verdict, calendar = Verdict("cut-offs"), Calendar(record.genesis, record.notes("cut-offs"))
    for outcomes in histories(record).values() if calendar.has_cut_off else ():
        name = "fop_cutoff" if outcomes[0]["kind"] in FREE else "dvp_cutoff"
        for before, outcome in itertools.pairwise([{}, *outcomes]):
            time_ms, step = time_of(outcome), outcome.get("step", "")
            is_open = time_ms < calendar.cut_off(time_ms, name)
            if step == "swept" or step.startswith("failing"):
                verdict.expect(time_ms == calendar.cut_off(time_ms, name), outcome, "is not at a cut-off")
            if outcome["kind"] in WITH_CASH + FREE:
                verdict.expect(is_open or not moves(outcome), outcome, "is after the cut-off")
                if outcome.get("outcome") == "missed the cut-off" and outcome["kind"] in ("PAY", "FOP"):
                    verdict.expect(not is_open, outcome, "is before the cut-off")
                if before.get("step") in FAILING and time_ms >= (cut_off := calendar.cut_off(time_of(before), name)):
                    verdict.expect((time_ms, step) == (cut_off, FAILING[before["step"]]), outcome, "follows", before["step"], "which was to fail at", cut_off)
    return [verdict]


def oldest_work(record: Record) -> dict[int, float]:
    """For each height, the earliest time as of which an outcome counts, there or later."""
    start_ms, oldest, least = record.run["start_unix_ms"], {}, math.inf
    times = [(receipt.height, start_ms + as_of(receipt)) for receipt in [*record.placed(), *record.steps] if receipt.block_ms]
    times += [(outcome["height"], time_of(outcome)) for feed in desk_feeds(record) for outcome in feed["outcomes"]]
    for height, time_ms in sorted(times, reverse=True):
        oldest[height] = least = min(least, time_ms)
    return oldest


def clock_work(record: Record) -> dict[int, set[tuple[int, int]]]:
    """For each time as of which the clock has made outcomes: their heights, each with that at which its instruction began to await its turn, or 0."""
    work, turns = defaultdict(set), {step.row: step.height for step in record.steps if step.step == "awaiting its turn"}
    for receipt in (receipt for receipt in [*record.placed(), *record.steps] if receipt.clock_ms):
        work[record.run["start_unix_ms"] + receipt.clock_ms].add((receipt.height, turns.get(receipt.row, 0)))
    for outcomes in histories(record).values():
        turn = max((outcome["height"] for outcome in outcomes if outcome.get("step") == "awaiting its turn"), default=0)
        for outcome in (outcome for outcome in outcomes if "as_of" in outcome):
            work[time_of(outcome)].add((outcome["height"], turn))
    return work


def backlog(record: Record) -> list[Verdict]:
    """An instruction awaits its turn only behind earlier work, and is then carried out as of its own block. A funded trade settles as of its due time, in the first block from then on."""
    turns, funded, blocks, ahead = Verdict("turns"), Verdict("funded"), chain(record), 0
    start_ms, oldest, work = record.run["start_unix_ms"], oldest_work(record), clock_work(record)
    due_times = {start_ms + row.due_ms for row in record.rows if row.due_ms}
    first_dated = {header.time_ms: height for height, header in sorted(blocks.items(), reverse=True)}

    def was_behind(height: int, dated_ms: int) -> bool:
        """The clock may stand at the block's own time if trades fall due then, or an earlier block has that time too. It must then have other work as of that time."""
        has_other_work = any(turn < height <= done for done, turn in work[dated_ms])
        return oldest.get(height, math.inf) < dated_ms or has_other_work and (dated_ms in due_times or first_dated.get(dated_ms, height) < height)

    for step in (step for step in record.steps if step.step == "awaiting its turn"):
        turns.expect(was_behind(step.height, start_ms + step.block_ms), step, "though the clock was not behind")
    for (_, ref), outcomes in histories(record).items():
        for before, outcome in itertools.pairwise([*outcomes, {}]):
            if before.get("step") == "awaiting its turn":
                turns.expect(outcome and time_of(outcome) == before["block_ms"], ref, "came at", before["block_ms"], "and goes on with", outcome)
                turns.expect(was_behind(before["height"], before["block_ms"]), ref, "awaited its turn, though the clock was not behind")
        if ref.endswith("-funded") and blocks:
            ending, due_ms = outcomes[-1], ms_of(outcomes[0]["due"])
            first = min(height for height, header in blocks.items() if header.time_ms >= due_ms)
            funded.expect((time_of(ending), ending["height"]) == (due_ms, first), ending, "was due at height", first)
            ahead += any(answer.height > first and 0 < answer.clock_ms < due_ms - start_ms for answer in record.answers)
            funded.note = f"{ahead} were ahead of a backlog"
    return [turns, funded]


CHECKS = links, repos, pledges, totals, business_dates, cut_offs, backlog
