#!/usr/bin/env bash
# How names.tar.gz was made, with release 0.1's program and its example messages:
#   record-names.sh PROGRAM EXAMPLES names.tar.gz
# Its accounts have the names that pledges have today. Never record it again.
set -euo pipefail
program=$(realpath "$1") examples=$(realpath "$2") archive=$(realpath -m "$3")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
mkdir "$work"/{devnet,proofs}
cd "$work/devnet"
"$program" devnet --data . --validators 1 --block-interval 250ms --round-trips 0s </dev/null >/dev/null 2>&1 &
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done
"$program" iso20022 gateway ../gateway --key members/1.key 2>/dev/null >&2 &

as() { "$program" "${@:3}" --key "members/$1.key" --ref "$2" --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"; }
bond=(--isin XS2027000012)
far=(--settlement-date 2999-01-07 --no-wait)
as 1 open open --account '1/1~pledge~2' --unsolicited
as 1 issue issue --to '1/1~pledge~2' "${bond[@]}" --quantity 1000
as 1 fund fund --to '1/1~pledge~2' --currency USD --amount 100.00
as 1 moved transfer --from '1/1~pledge~2' --to 2/1 "${bond[@]}" --quantity 7
as 1 astray transfer --from 1/1 --to '4/no~pledge~' --isin XS0000000017 --quantity 1
as 1 coupon coupon --from '1/1~pledge~2' "${bond[@]}" --currency USD --amount 1.00 --per 100
as 1 far-coupon coupon --from '1/1~pledge~2' "${bond[@]}" --currency USD --amount 1.00 --per 100 --record-date 2999-01-07 --no-wait
as 1 sale deliver --from '1/1~pledge~2' --to 2/1 "${bond[@]}" --free --quantity 4 "${far[@]}"
as 3 twice open --account '3/~pledge~pledge~' --unsolicited
as 1 twice-funded fund --to '3/~pledge~pledge~' --currency USD --amount 3.00
as 3 taken open --account '3/~pledg1~pledg1~' --unsolicited
as 1 taken-funded fund --to '3/~pledg1~pledg1~' --currency USD --amount 5.00
sed 's/2026-12-3./2999-01-07/; 0,/<Id>1</s//<Id>1~pledge~2</' "$examples/deliver.sese.023.xml" >../gateway/inbox/sale
mv ../gateway/inbox/sale{,.xml}
until ls ../gateway/outbox/*.sale.xml >/dev/null 2>&1; do sleep 0.2; done
"$program" authorisation moved --key members/1.key --out ../proofs/authorisation.json >/dev/null
kill %2 %1
wait
cd ..
find devnet -name '*log' -not -path '*/signing/*' -delete
tar --create --gzip --owner 0 --group 0 --file "$archive" devnet gateway proofs
