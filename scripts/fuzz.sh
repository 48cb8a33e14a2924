#!/bin/sh
# Runs every fuzz target on one worker, for a time each and several at once.
# Usage: scripts/fuzz.sh TIME AT_ONCE
set -eu

# Go 1.26 now and then reports the end of the fuzzing time as a failure (go.dev/issue/75804).
# A real failure names an input.
only_ran_out_of_time() {
	echo "$1" | grep -qx ' *context deadline exceeded' && ! echo "$1" | grep -q 'testdata/fuzz\|seed#'
}

if [ "$1" = --one ]; then
	time=$2 directory=$3 target=$4
	# -mod=mod lets benchmarks/cometbft, a module of its own, follow the main go.mod.
	# Left alone, shrinking each new input would take most of the time.
	if output=$(cd "$directory" && go test -mod=mod -run '^$' -fuzz "^$target\$" -fuzztime "$time" -fuzzminimizetime 50x -parallel 1 . 2>&1) ||
		only_ran_out_of_time "$output"; then
		echo "ok    $directory $target: $(echo "$output" | grep -o 'elapsed: [^,]*, execs: [0-9]*' | tail -n 1)"
	else
		printf 'FAIL  %s %s\n%s\n' "$directory" "$target" "$(echo "$output" | tail -n 40)"
		exit 1
	fi
	exit
fi

grep -r --include '*_test.go' --exclude-dir node_modules '^func Fuzz' . |
	sed 's|^\(.*\)/[^/]*:func \([A-Za-z0-9_]*\)(.*|\1 \2|' | sort |
	xargs -n 2 -P "$2" "$0" --one "$1"
