#!/usr/bin/env bash
# Settles transfers on ten real validators while stake is taken away and given back.
# It fails if any step does not go as it says. Usage: demo.sh PROGRAM [DEVNET FLAGS]
set -euo pipefail

tidewater=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
shift
work=$(mktemp -d)
cd "$work"

# The devnet takes commands such as "kill 30%" on its standard input.
mkfifo commands
"$tidewater" devnet --data . "$@" <commands >devnet.log 2>&1 &
devnet=$!
exec 3>commands
trap 'kill $devnet 2>/dev/null; wait $devnet; rm -rf "$work"' EXIT

say() { printf '\n\033[1m%s\033[0m\n' "$*"; }

run() {
	echo "\$ tidewater $*"
	local began=$SECONDS status=0
	"$tidewater" "$@" 2>&1 | sed 's/^/  /' || status=$?
	((SECONDS - began < 2)) || echo "  (after about $((SECONDS - began)) s)"
	return $status
}

# await PATTERN COUNT waits until the devnet has printed that many such lines.
await() {
	until (($(grep -c "$1" devnet.log) >= $2)); do
		kill -0 $devnet 2>/dev/null || { cat devnet.log; exit 1; }
		sleep 0.1
	done
}

told=0
tell() {
	echo "$*" >&3
	await 'is running here' $((++told))
	echo "devnet> $*"
	grep 'is running here' devnet.log | tail -1 | sed 's/^/  /'
}

bond=XS0000000017
transfer() { run transfer --key members/1.key --from 1/1 --to 2/1 --isin $bond --quantity 1000 --ref "$@"; }

say "1. Ten validators start, each a process with its own keys and disk."
touch devnet.log
await '^Commands' 1
head -1 devnet.log

say "2. Member 1 sells bonds to member 2, against payment. Both sign, and both legs move or neither."
transfer trade-1 --key members/2.key --currency USD --amount 987.50 --receipt trade-1.json

say "3. Anyone can verify the receipt offline, from the genesis file. A doctored one fails."
run verify trade-1.json | sed -n 1,2p
sed 's/"1000"/"9000"/' trade-1.json >doctored.json
if run verify doctored.json; then exit 1; fi

say "4. 30% of stake is killed at once. Transfers still confirm."
tell kill 30%
transfer trade-2

say "5. Another 10% is killed. Without a quorum nothing is confirmed: a stall, never a wrong answer."
tell kill 10%
if transfer trade-3 --timeout 10s; then exit 1; fi
run status

say "6. They come back. The chain resumes by itself, and sending the transfer again is safe."
tell restart
transfer trade-3

say "7. Each of the three transfers moved exactly once: member 2 began with 1000000 bonds."
run positions --key members/2.key | tee positions.txt
grep -q 1003000 positions.txt

say "Done in $SECONDS s. Stopping the validators and removing their files."
