#!/usr/bin/env bash
# Builds the archives of a release from the last commit, with their checksums: scripts/release.sh OUT
# The same commit, Go version and C compiler give the same bytes, in any directory and at any time.
set -euo pipefail

mkdir -p "$1"
out=$(realpath "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# A clone has no uncommitted changes, and lets Go record the commit in the programs.
git clone --quiet --no-tags "$(git rev-parse --show-toplevel)" "$work/source"
cd "$work/source"
version=$(sed -n 's/^const Number = "\(.*\)"/\1/p' internal/release/release.go)

archive() {
  local architecture=$1 compiler=$2 name=tidewater-$version-linux-$1
  if ! command -v "$compiler" >/dev/null; then
    echo "skipped $name: there is no $compiler" >&2
    return
  fi
  # Static, so that it runs on any Linux. The portable BLS library chooses its instructions when it starts.
  local -x GOOS=linux GOARCH=$architecture CGO_ENABLED=1 CC=$compiler CGO_CFLAGS='-O2 -D__BLST_PORTABLE__'
  go build -buildvcs=true -trimpath -tags netgo,osusergo,nopkcs11 -ldflags '-s -buildid= -linkmode external -extldflags -static' -o "$work/$name/" ./cmd/...
  # Only a program that is linked dynamically can load an HSM's module.
  go build -buildvcs=true -trimpath -tags netgo,osusergo -ldflags '-s -buildid=' -o "$work/$name/hsm/" ./cmd/tidewater
  # The documents link to the schema, the clients, the examples and the journal, so the whole tree goes with them.
  git archive HEAD | tar --extract --directory "$work/$name"
  tar --create --directory "$work" --sort=name --mtime="@$(git log -1 --format=%ct)" --owner=0 --group=0 --numeric-owner --mode=u+w,go=rX "$name" |
    gzip --no-name >"$out/$name.tar.gz"
}

archive amd64 x86_64-linux-gnu-gcc
archive arm64 aarch64-linux-gnu-gcc
cd "$out"
sha256sum "tidewater-$version"-*.tar.gz | tee SHA256SUMS
