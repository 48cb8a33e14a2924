"""Stories that are told while the settlement clock works off a night, from docs/specification/settlement.md. market.py judges their times."""
from collateral_stories import begin, issue
from notes import ms_of, spawn, text_of
from office import FORGETFUL, ISSUER, SELLER, book, join
from story import Story

# When the bench's night falls due, and for how many seconds from then the stories act.
NIGHT_MS, SECONDS = 90_000, 10


def seconds_of_the_night(s: Story) -> range:
    first_ms = (s.office.start_ms + NIGHT_MS) // 1000 * 1000 + 1000
    return range(first_ms, first_ms + 1000 * SECONDS, 1000)


def funded(s: Story) -> None:
    """One falls due each second. Their member has no links, which could make them wait."""
    begin(s)
    source, target = f"{FORGETFUL}/{s.number}", f"{FORGETFUL}/0"
    issue(s, source, SECONDS)
    dues = {s.ref(f"{place}-funded"): due_ms for place, due_ms in enumerate(seconds_of_the_night(s))}
    terms = f"transfer --from {source} --to {target} --isin {s.bond} --quantity 1 --no-wait"
    join(spawn(s.do, FORGETFUL, f"{terms} --due {text_of(due_ms)}", "awaiting date", "dates", ref) for ref, due_ms in dues.items())
    s.expect("dates", "the endings", ["settled"] * SECONDS, [s.ending(FORGETFUL, ref)["outcome"] for ref in dues])
    book(source, target, s.bond, SECONDS)


def links_in_a_backlog(s: Story) -> None:
    """A pair comes each second, and there are bonds for all but half of one. A trade that stays short is modified as often."""
    begin(s)
    issue(s, s.source, 2 * SECONDS - 1)
    s.do(SELLER, f"transfer {s.bonds} 1000 --wait-if-short --no-wait", "awaiting securities", ref=s.trade)
    pairs, sending = [(s.ref(f"a{place}"), s.ref(f"b{place}")) for place in range(SECONDS)], []
    for pair, at_ms in zip(pairs, seconds_of_the_night(s)):
        s.office.sleep_until(at_ms)
        sending += [spawn(s.do, SELLER, f"transfer {s.bonds} 1 --with {other} --wait-if-short --no-wait", "", "links", ref) for ref, other in (pair, pair[::-1])]
        sending.append(spawn(s.do, SELLER, f"modify --target {s.trade} --priority {s.draw.choice(['high', 'top'])}", "settled", "modify"))
    join(sending)
    # This ends only once the clock has come to its block.
    s.do(SELLER, f"modify --target {s.trade} --priority normal", "settled", "modify")
    join(spawn(s.do, SELLER, f"cancel --target {first}") for first, _ in pairs)
    endings = sorted([s.ending(SELLER, ref)["outcome"] for ref in pair] for pair in pairs)
    s.expect("links", "the pairs' endings", [["cancelled", "a linked instruction failed"]] + [["settled"] * 2] * (SECONDS - 1), endings)
    book(s.source, s.target, s.bond, 2 * SECONDS - 2)


def cover_in_a_backlog(s: Story) -> None:
    """A trade gives up each second, and the bonds for all come in the middle. Just those settle that had yet to give up."""
    begin(s)
    issue(s, s.source, 1)
    times = seconds_of_the_night(s)
    join(spawn(s.do, SELLER, f"transfer {s.bonds} 10 --give-up {text_of(last_ms)} --no-wait", "awaiting securities", "dates", s.ref(last_ms)) for last_ms in times)
    s.office.sleep_until(times[SECONDS // 3])
    covered_ms = ms_of(s.do(ISSUER, f"issue --to {s.source} --isin {s.bond} --quantity {10 * SECONDS}", "settled")["block_time"])
    expected = ["settled" if covered_ms <= last_ms else "lapsed" for last_ms in times]
    s.expect("dates", "the endings", expected, [s.ending(SELLER, s.ref(last_ms))["outcome"] for last_ms in times])
    book("", s.source, s.bond, 10 * SECONDS)
    book(s.source, s.target, s.bond, 10 * expected.count("settled"))


PLOTS = funded, links_in_a_backlog, cover_in_a_backlog
