#!/usr/bin/env bash
# How recording.tar.gz was made, with release 0.1's program and its example messages:
#   record.sh PROGRAM EXAMPLES recording.tar.gz
# Never record it again: that would hide what it is there to catch.
#
# The test runs at any later date. So the trades that must stay open are due in 2999. Those that must settle fall due a
# minute after the network is killed: a trade that awaits its date gets its try, however late.
set -euo pipefail
program=$(realpath "$1") examples=$(realpath "$2") archive=$(realpath -m "$3")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
mkdir "$work"/{devnet,proofs,books}
cd "$work/devnet"
"$program" devnet --data . --validators 4 --observers 1 --block-interval 250ms --round-trips 0s \
  --parameter checkpoint_interval=128 --parameter ref_window_ms=8000 --parameter refs_kept=4 </dev/null >/dev/null 2>&1 &
devnet=$!
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done
"$program" iso20022 gateway ../gateway --key members/1.key 2>/dev/null >&2 &
gateway=$!

# as KEY REF COMMAND... keeps the receipt, whatever its outcome.
as() {
  "$program" "${@:3}" --key "members/$1.key" --ref "${2%@*}" --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"
}
# message NAME EXAMPLE TXID DATE gives the gateway a message.
message() {
  sed "s/SALE-1/$3/; s/MSG-1001/MSG-$1/; s/DEAL-77/$3/; s/2026-12-3./$4/" "$examples/$2.xml" >"../gateway/inbox/$1"
  mv "../gateway/inbox/$1"{,.xml}
}
answered() { until ls ../gateway/outbox/*."$1".xml >/dev/null 2>&1; do sleep 0.2; done; }
# buy TXID DATE sends the other side of such a message.
buy() {
  as 2 "buy-$1" receive --from 1/1 --to 2/1 --isin XS0000000017 --quantity 500 --currency USD --amount 501.25 \
    --trade-date "$2" --settlement-date "$2" --common-ref "$1" --no-wait
}
amend() { "$program" "$@" >/dev/null && "$program" governance --wait >/dev/null; }
key() { "$program" keygen member --member "$1" --version "$2" --out "members/$3.key"; }
today=$(date -u +%F)
bond=(--isin XS2027000012)
note=(--isin US0378331005)
trade=("${bond[@]}" --currency USD --amount 497.50)
far=(--settlement-date 2999-01-07 --no-wait)

as 2 reused pay --from 2/1 --to 3/1 --currency USD --amount 1.00
as 1 admit admit --member 11 --bic ELEVZZ22XXX --public-key "$(key 11 0 11)"
as 11 open open --account 11/CUSTODY-1 --unsolicited
as 1 issue issue --to 11/CUSTODY-1 "${bond[@]}" --quantity 10000
as 1 fund fund --to 11/CUSTODY-1 --currency USD --amount 1000.00
as 11 pay pay --from 11/CUSTODY-1 --to 2/1 --currency USD --amount 0.01
as 11 dvp transfer --key members/2.key --from 11/CUSTODY-1 --to 2/1 "${trade[@]}" --quantity 500
as 2 free transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 7
as 2 free@refused transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 8 || true
as 2 short transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 99999
as 2 expired pay --from 2/1 --to 3/1 --currency USD --amount 3.00 --expires-in 1ms || true
as 11 new-key replace-key --new-key "$(key 11 1 11-1 >/dev/null && echo members/11-1.key)"
parts=(--from 11/CUSTODY-1 --to 3/1 "${trade[@]}" --quantity 20000 --partial --no-wait)
as 11-1 sale deliver "${parts[@]}" --hold
as 3 purchase receive "${parts[@]}"
as 11-1 release release --target sale
as 2 withdrawn deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 1 --no-wait
as 2 cancel cancel --target withdrawn
as 2 there transfer --key members/3.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 50000 --wait-if-short --no-wait
as 3 netted transfer --key members/2.key --from 3/1 --to 2/1 "${trade[@]}" --quantity 50000 --wait-if-short
as 2 unmatched deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 2 --common-ref C-2 --from-client FUNDZZ22XXX "${far[@]}"
as 3 unmatched-free receive --from 2/1 --to 3/1 "${bond[@]}" --free --quantity 3 "${far[@]}"
as 2 matched-late deliver --from 2/1 --to 3/1 "${bond[@]}" --free --quantity 4 "${far[@]}"
as 2 held transfer --key members/3.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 5 --hold --priority high "${far[@]}"
as 2 disputed transfer --key members/3.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 6 "${far[@]}"
as 2 dispute cancel --target disputed --no-wait
as 3 poor pay --from 3/1 --to 2/1 --currency EUR --amount 70.00 --wait-if-short --no-wait
as 4 stolen transfer --key members/3.key --from 4/1 --to 3/1 "${trade[@]}" --quantity 9 "${far[@]}"
as 1 coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 2125.75 --per 100000
as 1 far-coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 1.00 --per 100 --record-date 2999-01-07 --no-wait
as 1 unfunded-coupon coupon --from 1/1 "${bond[@]}" --currency CHF --amount 0.01 --per 1 --wait-if-short --no-wait
message 1 deliver.sese.023 ISO-SETTLED "$today" && answered 1 && buy ISO-SETTLED "$today"
message 2 deliver.sese.023 ISO-OPEN 2999-01-07 && answered 2
message 3 hold.sese.030 ISO-OPEN - && answered 3
message 4 deliver.sese.023 ISO-UNSEEN "$today" && answered 4
amend set-stake --key members/1.key 3=500000000
amend rotate-keys --home validators/2
amend upgrade --key members/1.key --parameter collectors=3
printf 'ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n' >../books/group.csv
for line in 1 2 3 4 5; do echo "G-$line,FOP,3,1,2,1,XS0000000017,$line"; done >>../books/group.csv
"$program" submit ../books/group.csv --key members/3.key --receipts ../proofs/group.jsonl >/dev/null
as 2 reused@again pay --from 2/1 --to 3/1 --currency USD --amount 2.00 --stamps "$(mktemp -dp "$work")" --stamp "$(date -u +%FT%TZ)"
"$program" authorisation dvp --sender 11 --key members/2.key --out ../proofs/authorisation.json >/dev/null
"$program" authorisation release --key members/11-1.key --out ../proofs/authorisation-new-key.json >/dev/null
"$program" authorisation G-3 --key members/3.key --out ../proofs/authorisation-group.json >/dev/null
"$program" positions --key members/2.key --proof ../proofs/statement.json >/dev/null
kill -KILL $gateway

# All that follows comes after the last checkpoint.
checkpoints() { ls validators/0/ledger/checkpoints; }
before=$(checkpoints)
while [ "$(checkpoints)" = "$before" ]; do sleep 0.1; done
soon=(--due "$(date -ud '+70 seconds' +%FT%TZ)" --no-wait)
tails=()
{
  as 1 admit-late admit --member 12 --public-key "$(key 12 0 12)"
  as 12 open-late open --account 12/A --unsolicited
  as 12 open-other open --account 12/B
  as 1 appoint appoint --member 12 --role issuer
  as 12 issue-late issue --to 12/A "${note[@]}" --quantity 1000
  as 12 redeem redeem --from 12/A "${note[@]}" --quantity 100
  as 12 spread transfer --from 12/A --to 3/1 "${note[@]}" --quantity 333
  as 1 fund-late fund --to 12/A --currency USD --amount 2000.00
  as 12 repay repay --from 12/A "${note[@]}" --currency USD --amount 1.00 --per 7 --operator 1 --key members/1.key
  as 12 soon-pay pay --from 12/A --to 12/B --currency USD --amount 12.00 "${soon[@]}"
  as 12 soon-buy receive --from 4/1 --to 12/B --isin XS0000000017 --free --quantity 44 "${soon[@]}"
} &
tails+=($!)
{
  as 4 revoke replace-key --cancel-waiting --new-key "$(key 4 1 4-1 >/dev/null && echo members/4-1.key)"
  as 4-1 soon-sale deliver --from 4/1 --to 11/CUSTODY-1 --isin XS0000000017 --quantity 40 --currency USD --amount 4.00 "${soon[@]}"
  as 11-1 soon-purchase receive --from 4/1 --to 11/CUSTODY-1 --isin XS0000000017 --quantity 40 --currency USD --amount 4.00 "${soon[@]}"
  as 1 more issue --to 11/CUSTODY-1 "${bond[@]}" --quantity 3000
  as 3 match-late receive --from 2/1 --to 3/1 "${bond[@]}" --free --quantity 4 "${far[@]}"
  as 3 hold-late hold --target match-late
  as 3 dispute-late cancel --target match-late --no-wait
  buy ISO-UNSEEN "$today"
} &
tails+=($!)
as 1 admit-13 admit --member 13 --public-key "$(key 13 0 13)"
as 1 suspend suspend --member 13
as 1 notice announce-key --member 13 --version 1 --public-key "$(key 13 1 13-1)"
as 1 coupon-late coupon --from 1/1 "${bond[@]}" --currency USD --amount 1.00 --per 7
as 1 withdraw withdraw --from 1/1 --currency USD --amount 5.00
wait "${tails[@]}"
height=$(grep -oP '"height": ?"\K\d+' ../proofs/soon-buy.json)
"$program" upgrade --key members/1.key --parameter collectors=4 --height $((height + 90)) >/dev/null
as 2 last transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 11
(
  for member in 1 2 3 4-1 11-1 12; do
    "$program" positions --key members/$member.key --json >../books/positions-$member.json &
    "$program" trades --key members/$member.key --json >../books/trades-$member.json &
    "$program" statement --key members/$member.key >../books/statement-$member.csv &
  done
  wait
)
"$program" governance --json >../books/governance.json
kill -KILL $devnet
wait
sleep 2
message 5 deliver.sese.023 ISO-WAITING 2999-01-07
"$program" verify --quiet ../proofs/*
cd ..
find devnet -name '*log' -not -path '*/signing/*' -delete
tar --create --gzip --owner 0 --group 0 --file "$archive" devnet gateway proofs books
