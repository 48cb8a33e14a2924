package devnet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

const (
	seedFile = "seed"
	// foundedFile is written last, and holds the chain's id. Without it, no
	// validator has ever been started from the directory.
	foundedFile = "founded"
	// claimFile is written first, and says that the network's files in the directory are a devnet's own.
	claimFile = "claimed"
)

// claim makes sure that founding overwrites only what an earlier founding has left.
func (c *Cluster) claim() error {
	mark := filepath.Join(c.Dir, claimFile)
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	for _, path := range []string{
		filepath.Join(c.Dir, seedFile), c.GenesisPath(), c.openingPath(), c.AddressesPath(),
		filepath.Dir(c.MemberKeyPath(0)), filepath.Dir(c.homeOf(0)), filepath.Dir(c.ObserverHome(0)),
	} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s was not made by a devnet, and would be overwritten; choose another directory", path))
		}
	}
	return durable.WriteFile(mark, nil)
}

// secrets derives every key of a network.
type secrets uint64

func loadSecrets(dir string, seed uint64) (secrets, error) {
	if seed != 0 {
		return secrets(seed), nil
	}
	path := filepath.Join(dir, seedFile)
	if text, err := os.ReadFile(path); err == nil {
		if seed, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			return secrets(seed), nil
		}
	}
	seed = rand.Uint64()
	return secrets(seed), durable.CreateSecret(path, strconv.AppendUint(nil, seed, 10), nil)
}

func (s secrets) derive(purpose string, number uint64) config.Seed {
	return sha256.Sum256(fmt.Appendf(nil, "tidewater devnet %d %s %d", s, purpose, number))
}

func (s secrets) validator(number int) config.ValidatorKey {
	return config.ValidatorKey{Vote: s.derive("vote", uint64(number)), Network: s.derive("network", uint64(number))}
}

func (s secrets) member(id uint64) config.MemberKey {
	return config.MemberKey{Member: id, Signing: s.derive("member", id)}
}

// writeNetwork writes what all validators share, unless it is already there.
func (c *Cluster) writeNetwork(options Options, secrets secrets, sites []site) (resumed bool, err error) {
	c.Genesis = newGenesis(options, secrets)
	if options.Settlement.DayLength != 0 {
		c.Genesis.Time = c.firstDayBegins(options)
	}
	if err := founding.SetWeights(c.Genesis, options.Weights); err != nil {
		return false, err
	}
	founded, err := os.ReadFile(filepath.Join(c.Dir, foundedFile))
	resumed = err == nil
	switch {
	case resumed && c.adoptMigrated():
	case resumed:
		err = c.checkSame(options, string(founded))
	case errors.Is(err, fs.ErrNotExist):
		err = c.writeGenesis(options, secrets)
	}
	if err != nil {
		return false, err
	}
	for number, site := range sites {
		c.Addresses = append(c.Addresses, site.address(options.Workload.Validators[number].Region))
	}
	return resumed, config.WriteAddresses(c.AddressesPath(), c.Addresses)
}

// firstDayBegins returns the start time of a network with short days, which are counted from it.
func (c *Cluster) firstDayBegins(options Options) uint64 {
	if earlier, err := genesis.Load(c.GenesisPath()); err == nil {
		return earlier.Time
	}
	if !options.FirstDay.IsZero() {
		return uint64(options.FirstDay.UnixMilli())
	}
	if len(options.Hosts) > 0 { // All machines must get the same time, so take the start of the day.
		return uint64(time.Now().Truncate(24 * time.Hour).UnixMilli())
	}
	return uint64(time.Now().UnixMilli())
}

func (c *Cluster) checkSame(options Options, chainID string) (err error) {
	if earlier, err := genesis.Load(c.GenesisPath()); err == nil {
		c.Genesis.Version = earlier.Version
	}
	if c.Genesis.Opening, err = openingOf(options.Workload).Encode(io.Discard, c.Genesis); err != nil {
		return err
	}
	if c.Genesis.ChainID().String() != chainID {
		return fmt.Errorf("%s holds a network with other validators, members, positions, parameters or seed; remove it, or choose another directory", c.Dir)
	}
	return nil
}

func (c *Cluster) writeGenesis(options Options, secrets secrets) error {
	if err := founding.Write(c.Genesis, openingOf(options.Workload), c.GenesisPath(), c.openingPath()); err != nil {
		return err
	}
	for _, member := range c.Genesis.Members {
		if err := replaceKey(secrets.member(member.ID), c.MemberKeyPath(member.ID)); err != nil {
			return err
		}
	}
	return nil
}

// openingOf opens every account and registers every asset that a workload names.
// Each account accepts unsolicited bonds, since a row may deliver
// any bond to any account.
func openingOf(w *workload.Workload) founding.Opening {
	accounts := w.Accounts()
	opening := founding.Opening{Accounts: make([]ledger.Account, len(accounts)), Holdings: make([]ledger.Holding, len(w.Holdings))}
	for i, account := range accounts {
		opening.Accounts[i] = ledger.Account{Account: account.OnLedger(), Unsolicited: true}
	}
	var account instruction.Account
	for i, holding := range w.Holdings {
		if i == 0 || holding.Account != w.Holdings[i-1].Account {
			account = holding.Account.OnLedger()
		}
		opening.Holdings[i] = ledger.Holding{Account: account, Asset: holding.Asset, Quantity: holding.Quantity}
	}
	for _, asset := range w.UnheldAssets() { // A holding of nothing registers it.
		opening.Holdings = append(opening.Holdings, ledger.Holding{Account: opening.Accounts[0].Account, Asset: asset})
	}
	return opening
}

// replaceKey writes a key file, in place of any that an interrupted founding may have left.
func replaceKey(key interface{ Write(path string) error }, path string) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.RemoveAll(path)); err != nil {
		return err
	}
	return key.Write(path)
}

// newGenesis makes the genesis file, except for the hash of the opening positions. It leaves the start time at zero, so
// that machines need not agree on one. The first member has every role. The BICs have the country code ZZ, which no
// real country has.
func newGenesis(options Options, secrets secrets) *genesis.File {
	file := &genesis.File{Name: "devnet", BIC: "TDWRZZ22XXX", Parameters: options.Parameters, Settlement: options.Settlement}
	file.Parameters.Observers = file.Parameters.Observers || options.Observers > 0
	file.ApprovedRelays = options.ApprovedRelays
	file.Validators = make([]genesis.Validator, len(options.Workload.Validators))
	inParallel(len(file.Validators), func(number int) error {
		stake := options.Workload.Validators[number].Stake
		file.Validators[number] = founding.Validator(fmt.Sprintf("validator%d", number), stake, secrets.validator(number))
		return nil
	})
	for _, id := range options.Workload.Members() {
		member := founding.Member(fmt.Sprintf("member%d", id), secrets.member(id))
		if id < 1000 {
			member.BIC = fmt.Sprintf("M%03dZZ22XXX", id)
		}
		file.Members = append(file.Members, member)
	}
	if len(file.Members) > 0 {
		first := []uint64{file.Members[0].ID}
		file.Roles = genesis.Roles{Issuers: first, CashAgents: first, Operators: first, OperatorThreshold: 1, RecoveryDelay: options.RecoveryDelay}
	}
	if !options.DefaultQuotas {
		ledger.FitQuotas(file, ledger.Limits{Open: mostOpen(options.Workload.Transfers)})
	}
	return file
}

// mostOpen returns a quota of open instructions that refuses no row, even if all that may stay open do so at once.
func mostOpen(rows []workload.Transfer) (most int) {
	sent, unagreed := map[uint64]int{}, map[[2]uint64]int{}
	count := func(sender, other uint64, kind workload.Kind) {
		sent[sender]++
		if kind != workload.DVP {
			unagreed[[2]uint64{sender, other}]++
		}
		most = max(most, sent[sender], ledger.UnagreedParts*unagreed[[2]uint64{sender, other}])
	}
	for _, row := range rows {
		if row.MayStayOpen() {
			count(row.From.Member, row.To.Member, row.Kind)
		}
		if row.Kind == workload.Matched {
			count(row.To.Member, row.From.Member, row.Kind)
		}
	}
	return most
}

func (c *Cluster) newHome(site site, options Options) config.Home {
	home := config.Default()
	home.Paths.Genesis, home.Paths.Opening, home.Paths.Addresses = c.GenesisPath(), c.openingPath(), c.AddressesPath()
	home.Listen, home.Observers.Serve = site.listen(), true
	home.Ledger.Peer, home.Ledger.Admin = hostPort(site.listensOn, site.firstLedgerPort), hostPort(loopback, site.firstLedgerPort+1)
	home.History.Archive = options.KeepBlocks == 0
	if !home.History.Archive {
		home.History.KeepBlocks = options.KeepBlocks
	}
	return home
}

// writeHome writes a validator's configuration, and for a new network its key and its empty data too. The configuration
// is written even for a resumed network, since ports may have changed.
func (c *Cluster) writeHome(v *Validator, site site, secrets secrets, options Options) error {
	home := c.newHome(site, options)
	if !c.everRelays.Has(stake.Index(v.Number)) {
		home.Paths.Opening = ""
	}
	v.Admin, v.LedgerAdmin = home.Listen.Admin, home.Ledger.Admin
	if err := home.Write(v.home); err != nil || c.Resumed {
		return err
	}
	home, err := config.Load(v.home)
	if err != nil {
		return err
	}
	if err := errors.Join(replaceKey(secrets.validator(v.Number), home.Paths.Key), v.replaceDisk("")); err != nil {
		return err
	}
	return node.Found(home)
}

func (c *Cluster) markFounded(options Options) error {
	if options.Hosts != nil {
		syscall.Sync() // These machines may really lose power.
	}
	return MarkFounded(c.Dir, c.Genesis.ChainID())
}
