#!/bin/bash
# Measures what coupons to 100,000 holders do to 3,000 ordinary transfers a second, on a local network with a million other accounts.
# It plays the same load twice: alone, and while the issuer sends one coupon after another. It takes about three minutes.
#
#   scripts/coupon.sh EMPTY-DIRECTORY [VALIDATORS]
set -euo pipefail
PATH=$(realpath "$(dirname "$0")/../bin"):$PATH
mkdir -p "$1" && cd "$1"
bond=US0378331005

tidelab workload --out quiet --validators "${2:-16}" --accounts 1000000 --duration 60s
cp -r quiet busy && cp -r quiet founding
awk -F, -v OFS=, 'NR > 1 { $2 = "again-" $2 } 1' quiet/transfers.csv > busy/transfers.csv
# The holders belong to members who don't trade, so the bench's own books are not upset.
awk -v bond=$bond 'BEGIN { for (n = 0; n < 100000; n++) print 1000 + n % 100 "," n "," bond "," 1000 + n }' >> founding/holdings.csv

tidewater devnet --workload founding --data net < /dev/null > devnet.log 2>&1 &
trap "kill $!; wait" EXIT
until tidewater status --genesis net/genesis.json 2> /dev/null | grep -q healthy; do sleep 1; done
issuer="--genesis net/genesis.json --key net/members/0.key"
tidewater open $issuer --ref open --account 0/treasury > /dev/null
tidewater fund $issuer --ref fund --to 0/treasury --currency CHF --amount 100000000000.00 > /dev/null

tidelab bench --workload quiet --out quiet-results --attach net 2>&1 | tail -n 5
tidelab bench --workload busy --out busy-results --attach net > busy.log 2>&1 &
bench=$!
for ((n = 1; ; n++)); do
	kill -0 $bench 2> /dev/null || break
	began=$(date +%s%3N)
	tidewater coupon $issuer --ref coupon-$n --from 0/treasury --isin $bond --currency CHF --amount 21.25 --per 1000 2> /dev/null > coupon.txt
	echo "coupon $n took $(($(date +%s%3N) - began)) ms"
done
wait $bench
tail -n 5 busy.log
cat coupon.txt
echo "One member's 1,000 accounts have $(tidewater statement --genesis net/genesis.json --key net/members/1000.key | grep -c INTEREST) verified payments."
