# Needs Go and a C compiler; Go fetches everything else.

.PHONY: build promises faults fuzz mutants demo demo-outside check test test-quick test-nodes test-computing test-plain test-race test-promises test-typescript test-console test-desks lint lint-go lint-scripts generate model release cometbft

build:
	go build -o bin/ ./cmd/...

demo:
	go build -o bin/tidewater ./cmd/tidewater
	@scripts/demo.sh bin/tidewater

demo-outside:
	go build -o bin/tidewater ./cmd/tidewater
	@scripts/demo-outside.sh bin/tidewater

# Some tests need files that are not ours to publish. By default they are looked for beside the repository.
export TIDEWATER_ISO20022_SCHEMAS ?= $(realpath ../shared/iso20022)
export TIDEWATER_SOLANA_STAKE ?= $(realpath ../shared/stake/solana-mainnet-epoch780.txt)

# These keep to one goroutine a test, and use no real clock. They run at the lowest priority, so that they can't starve
# the real nodes of other tests.
COMPUTING = ./internal/lab/sim/... ./internal/lab/audit ./internal/lab/scenario ./internal/desk/iso20022 \
	./internal/ledgernode/catchup ./internal/ledger ./internal/ledger/naive ./internal/ledger/netting ./internal/ledgernode/mempool ./internal/validator/overlay
# The race detector would find nothing in those or in these, and make them up to ten times slower.
WAITING = ./scripts/faults ./scripts/mutants ./internal/desk/gateway
WITHOUT_RACE = $(COMPUTING) $(WAITING)
WITH_RACE = $(filter-out $(shell go list $(WITHOUT_RACE) ./internal/node),$(shell go list ./...))
# Other tests of the replica and of settlement need the detector, but not these, which are their longest.
LONG_AND_SERIAL = 'TestEveryHarmToEveryKindOfFileIsRepaired|TestTenHostileMembersDelayAStrangersManyFundedPayments'

# lint vets everything. The tag turns on internal/invariant, also in the programs that tests build. On two cores the
# simulator takes more than the usual timeout of ten minutes.
GO_TEST = GOFLAGS=-tags=invariants go test -vet=off -timeout 60m
# Stages run side by side if there are cores for that. Each prints when it has ended.
JOBS = $(shell expr $$(getconf _NPROCESSORS_ONLN) / 4 + 1)
STAGES = $(MAKE) --no-print-directory --keep-going --output-sync=target --jobs=$(JOBS)

check:
	@$(STAGES) lint test-quick

# These run dozens of whole networks in one process, under the race detector and on the real clock. Beside the other
# stages they don't get the cores to start in time.
test-nodes:
	@command -v promtool >/dev/null || echo "SKIPPED: the test of the alerts needs Prometheus's promtool on the PATH."
	$(GO_TEST) -race -parallel $$(expr $(JOBS) + 1) ./internal/node

test: test-nodes
	@$(STAGES) test-computing test-plain test-race test-promises test-typescript test-console test-desks model lint

# All but the tests that are marked with testkit.Slow, and the packages whose tests all run whole networks.
WHOLE_NETWORKS = ./cmd/... ./examples ./internal/lab/sim ./internal/node ./scripts/faults
test-quick:
	@$(GO_TEST) -short $(filter-out $(shell go list $(WHOLE_NETWORKS)),$(shell go list ./...))

test-computing:
	@test -n "$$TIDEWATER_ISO20022_SCHEMAS" || echo "SKIPPED: checking messages against ISO's schemas needs their directory in TIDEWATER_ISO20022_SCHEMAS."
	@test -n "$$TIDEWATER_SOLANA_STAKE" || echo "SKIPPED: comparing with Solana's stakes in epoch 780 needs their file in TIDEWATER_SOLANA_STAKE."
	nice -n 19 env $(GO_TEST) $(COMPUTING) ./internal/ledgernode/replica ./benchmarks/settlement

test-plain:
	@command -v weed >/dev/null || echo "SKIPPED: the tests of a real bucket need SeaweedFS, with its program weed on the PATH."
	$(GO_TEST) $(WAITING)

test-race:
	@echo go test -race, for the other packages
	@$(GO_TEST) -race -p $(JOBS) -skip $(LONG_AND_SERIAL) $(WITH_RACE)

# The desk's commands and the Go client, for the systems that no test runs on.
test-desks:
	@command -v softhsm2-util >/dev/null || echo "SKIPPED: the tests of keys in an HSM need SoftHSM2."
	GOOS=windows GOARCH=amd64 CGO_ENABLED=0 go build ./cmd/tidewater ./examples/...
	GOOS=darwin GOARCH=arm64 CGO_ENABLED=0 go build ./cmd/tidewater ./examples/...

# The second checker and its doctored records, on a small real run. It fetches Python if there is none.
test-promises: build
	scripts/promises/test bin

ifeq ($(shell command -v npm),)
test-typescript test-console lint-scripts:
	@echo "SKIPPED: $@ needs Node.js 20.19 or later, with npm."
else
%/node_modules: %/package-lock.json
	cd $* && npm ci --ignore-scripts --no-audit --no-fund

test-typescript: build sdk/typescript/node_modules
	cd sdk/typescript && npm test
	$(GO_TEST) ./cmd/tidewater -run TestEveryReadIsFreshOrFails -fresh.typescript

# It follows test-typescript, since both compile into one directory.
test-console: build sdk/typescript/node_modules $(filter test-typescript,$(MAKECMDGOALS))
ifeq ($(CHROMIUM)$(shell command -v chromium),)
	@echo "SKIPPED: $@ needs Chromium, on the PATH or named by CHROMIUM."
else
	cd sdk/typescript && npm run test-console
endif

lint-scripts: tools/node_modules sdk/typescript/node_modules
	tools/node_modules/.bin/oxlint --config tools/oxlint.json --ignore-pattern '**/verifier.js'
	tools/node_modules/.bin/pyright --project tools
	cd sdk/typescript && npx tsc --noEmit
endif

# Every fault, on 100 validators at 3,000 transfers a second: about 75 s a trial.
# For example: make faults FLAGS='-only kill -at-once 2'
faults: build
	go run ./scripts/faults $(FLAGS)

# The second checker's cases that together exercise all its checks. They need SeaweedFS, and an idle machine.
promises: build
	scripts/promises/test bin all

# One-line faults, each of which some test must notice. For example: make mutants FLAGS='-only ledger'
mutants:
	go run ./scripts/mutants $(FLAGS)

# Every fuzz target. A failing input is saved in its package's testdata/fuzz.
FUZZTIME ?= 30s
FUZZJOBS ?= 4
fuzz:
	scripts/fuzz.sh $(FUZZTIME) $(FUZZJOBS)

# Archives of the last commit, and their checksums.
release:
	scripts/release.sh out/release

model:
	nice -n 19 spec/check

lint: lint-go lint-scripts

lint-go:
	@test -z "$$(gofmt -l .)" || { echo "not formatted:"; gofmt -l .; exit 1; }
	go vet ./...
	go tool staticcheck ./...
	go tool exhaustive -check switch,typeswitch -typeonly '/instruction\.(Kind|Outcome)$$' -typeonly '/epoch\.Terms$$' ./...

# Only after a change to proto/: the generated code is committed.
generate:
	cd tools && go tool buf lint ../proto && go tool buf generate ../proto --template ../proto/buf.gen.yaml

# Not part of test: it pulls in all of CometBFT, and runs only on Linux.
# -mod=mod lets its go.mod follow the main module's.
cometbft:
	cd benchmarks/cometbft && go test -mod=mod . && go build -o ../../bin/cometbench .
