# Needs Go and a C compiler; Go fetches everything else.

.PHONY: build test lint

build:
	go build -o bin/tidewater ./cmd/tidewater
	go build -tags faults -o bin/tidewater-faults ./cmd/tidewater

test: lint
	go test -race ./...

lint:
	@test -z "$$(gofmt -l .)" || { echo "not formatted:"; gofmt -l .; exit 1; }
	go vet -tags faults ./...
	go tool staticcheck ./...
