"""The promises about what nodes report: one chain, heights that never fall, and stages that never blur."""
from record import Verdict


def one_chain(record):
    verdict, final = Verdict("one-chain"), {}
    for claim in [report for report in record.reports if report.status == "final"] + [answer for answer in record.receipted() if answer.block_hash]:
        verdict.expect(final.setdefault(claim.height, claim.block_hash) == claim.block_hash, claim, "but", final[claim.height])
    return verdict


def stages(record):
    heights, blurred = Verdict("final-height"), Verdict("never-blurred")
    final, attested = {}, {}
    for report in record.reports:
        node, before = report.validator, final.get(report.validator, 0)
        if report.status == "final":
            heights.expect(report.height >= before, report, "after", before)
            blurred.expect(report.height < attested.get(node, 0), report, "with no later block attested")
            final[node] = max(before, report.height)
        else:
            blurred.expect(report.status == "attested" and report.height > before, report, "after", before, "was final")
            attested[node] = max(attested.get(node, 0), report.height)
    return [heights, blurred]


def replacement(record):
    """Whoever reported it attested, only a lower iteration takes a block's place."""
    verdict = Verdict("lower-iteration")
    final = {report.height: report for report in record.reports if report.status == "final"}
    last, replaced, by_iteration = {}, set(), {}
    for report in record.reports:
        twin = by_iteration.setdefault((report.height, report.iteration), report)
        verdict.expect(twin.block_hash == report.block_hash, twin, "has a twin", report)
        for earlier, later in ((last.get((report.validator, report.height)), report), (report, final.get(report.height))):
            if earlier and later:
                is_same = earlier.block_hash == later.block_hash
                verdict.expect(is_same or later.iteration < earlier.iteration, earlier, "then", later)
                replaced.update([] if is_same else [earlier.block_hash])
        last[report.validator, report.height] = report
    verdict.note = f"{len(replaced)} blocks were replaced"
    return verdict


def check(record):
    return [one_chain(record), *stages(record), replacement(record)]
