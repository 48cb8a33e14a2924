#!/usr/bin/env bash
# Records a short chain that uses most of the ledger's rules, for every later build to replay and verify:
#   scripts/record-chain.sh bin/tidewater cmd/tidewater/testdata/releases/0.1.0.tar.gz
# Do it once for each release. Never record a release again: that would hide what the recording is there to catch.
set -euo pipefail

program=$(realpath "$1")
archive=$(realpath -m "$2")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
mkdir "$work/proofs"
"$program" devnet --data "$work" --validators 4 --block-interval 500ms --day 10s --parameter checkpoint_interval=16 </dev/null >"$work/log" 2>&1 &
cd "$work"
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done

# as MEMBER REF COMMAND... keeps the receipt, whatever its outcome.
as() {
  "$program" "${@:3}" --key "members/$1.key" --ref "$2" --receipt "proofs/$2.json" >/dev/null || test -s "proofs/$2.json"
}
bond=(--isin XS2027000012)
trade=("${bond[@]}" --currency USD --amount 497.50)

as 1 admit admit --member 11 --public-key "$("$program" keygen member --member 11 --out members/11.key)"
as 11 open open --account 11/CUSTODY-1 --unsolicited
as 1 issue issue --to 11/CUSTODY-1 "${bond[@]}" --quantity 10000
as 1 fund fund --to 11/CUSTODY-1 --currency USD --amount 1000.00
as 11 pay pay --from 11/CUSTODY-1 --to 2/1 --currency USD --amount 0.01
as 11 dvp transfer --key members/2.key --from 11/CUSTODY-1 --to 2/1 "${trade[@]}" --quantity 500
as 11 free transfer --from 11/CUSTODY-1 --to 2/1 "${bond[@]}" --quantity 7
as 11 short transfer --from 11/CUSTODY-1 --to 2/1 "${bond[@]}" --quantity 99999

dated=(--from 11/CUSTODY-1 --to 3/1 "${trade[@]}" --quantity 12000 --due "$(date -ud '+15 seconds' +%FT%TZ)" --partial --no-wait)
as 11 sale deliver "${dated[@]}" --hold
as 3 purchase receive "${dated[@]}"
as 11 release release --target sale
as 2 unmatched deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 1 --no-wait
as 2 cancel cancel --target unmatched
as 2 there transfer --key members/3.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 50000 --wait-if-short --no-wait
as 3 netted transfer --key members/2.key --from 3/1 --to 2/1 "${trade[@]}" --quantity 50000 --wait-if-short

"$program" set-stake --key members/1.key 3=500000000 >/dev/null
"$program" governance --wait >/dev/null
"$program" rotate-keys --home validators/2 >/dev/null
"$program" governance --wait >/dev/null

as 1 more issue --to 11/CUSTODY-1 "${bond[@]}" --quantity 3000
"$program" status sale --key members/11.key --wait --receipt proofs/sale-settled.json >/dev/null
as 1 coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 2125.75 --per 100000
"$program" authorisation dvp --sender 11 --key members/2.key --out proofs/authorisation.json >/dev/null
"$program" positions --key members/11.key --proof proofs/statement.json >/dev/null
as 1 repay repay --from 1/1 "${bond[@]}" --currency USD --amount 1.00 --per 1 --operator 1
as 1 last suspend --member 4

sleep 2 # Validator 0 may not be the one that gave the last receipt.
"$program" verify --quiet proofs/*
kill %1
wait
mkdir -p "$(dirname "$archive")"
tar --create --gzip --file "$archive" genesis.json handovers.json opening.state proofs validators/0/data validators/0/ledger
