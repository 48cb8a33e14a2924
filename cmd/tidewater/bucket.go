//go:build cgo && unix

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/filelock"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A bucketHome is a node's home that names a bucket.
type bucketHome struct {
	dir, recoveryKey string
	// ledger is the directory of its ledger.
	ledger string
	home   config.Home
	config.Bucket
	store   objects.Store
	network *chain.Network
}

func newBucketCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bucket",
		Short: "Prepare and check the bucket that has an archive's history, recover or rotate its key, or restore a ledger from it",
		Long:  "These commands use the section [bucket] of a node's config.toml. The node may be running, except for restore. docs/bucket.md has the steps.",
	}
	h := new(bucketHome)
	var recipients []string
	var from uint64
	create := h.command("init", "Make a new bucket's key, and a recovery key to keep offline", func(command *cobra.Command) error { return h.create(command, recipients) })
	rotate := h.command("rotate", "Change the key that new objects are encrypted with, and who can recover it", func(command *cobra.Command) error { return h.rotate(command, recipients) })
	for _, each := range []*cobra.Command{create, rotate} {
		each.Flags().StringArrayVar(&recipients, "also", nil, "a further post-quantum age `RECIPIENT`, whose identity can recover the key too")
	}
	reencrypt := h.command("reencrypt", "Encrypt the objects from before a rotation again, so that the old key opens none", h.reencrypt)
	check := h.command("check", "Read the whole bucket, and check it against the chain's proofs", func(command *cobra.Command) error { return h.check(command, from) })
	check.Flags().Uint64Var(&from, "from", 0, "the first `VOLUME`, to go on with a check that was cut short")
	restore := h.command("restore", "Bring a stopped node's ledger to the bucket's newest block, with no peer", h.restoreLedger)
	regain := h.command("recover", "Get the bucket's key back from the bucket, with the recovery key", h.regainKey)
	rehearse := h.command("rehearse", "Recover the key in memory and read history with it, changing nothing", h.rehearse)
	for _, each := range []*cobra.Command{create, rotate, regain, rehearse} {
		each.Use += " --recovery-key FILE"
		each.Flags().StringVar(&h.recoveryKey, "recovery-key", "", "the `FILE` of the recovery key, which is an age identity")
		cli.Require(each, "recovery-key")
	}
	command.AddCommand(create, rehearse, regain, check, rotate, reencrypt, restore)
	return command
}

func (h *bucketHome) command(name, short string, run func(*cobra.Command) error) *cobra.Command {
	command := &cobra.Command{Use: name + " --home DIR", Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		if err := h.load(command.Context()); err != nil {
			return err
		}
		return run(command)
	}}
	command.Flags().StringVar(&h.dir, "home", ".", "the node's home `DIR`")
	return command
}

func (h *bucketHome) load(ctx context.Context) error {
	home, err := config.Load(h.dir)
	if err != nil {
		return err
	} else if h.home, h.Bucket = home, home.Bucket; !h.IsSet() {
		return fmt.Errorf("%s names no bucket: set endpoint and name in [bucket]", filepath.Join(h.dir, config.FileName))
	}
	if h.ledger = home.Ledger.Data; home.IsObserver() {
		h.ledger = home.Paths.Data
	}
	verifier, err := receipt.LoadVerifier(home.Paths.Genesis)
	if err != nil {
		return err
	}
	if _, err := roster.ReadHandovers(disk.OS{}, home.Paths.Data, verifier.History(), slog.New(slog.DiscardHandler)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if home.Ledger.IsRemote() {
		askOwnNodeForHandovers(ctx, verifier, home.Listen.API)
	}
	h.network = verifier.History().First()
	if _, err := objects.ReadCredentials(h.Credentials); err != nil {
		return err
	}
	h.store, err = objects.NewPatientS3(h.Settings)
	return err
}

// askOwnNodeForHandovers is for a ledger node's own machine, which keeps none on disk. If the node doesn't answer, a
// command that needs them says so later.
func askOwnNodeForHandovers(ctx context.Context, verifier *receipt.Verifier, listen string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	host, port, _ := net.SplitHostPort(listen)
	options := client.Options{Genesis: verifier.Genesis(), Nodes: []client.Node{{Address: net.JoinHostPort(cmp.Or(host, "localhost"), port)}}}
	for {
		c, err := client.New(options)
		if err != nil {
			return
		}
		err = c.FetchHandovers(ctx)
		c.Close()
		if met, isRestart := errors.AsType[*receipt.UnconfirmedRestartError](err); isRestart { // A node needs no owner's consent.
			options.ConfirmedRestarts = append(options.ConfirmedRestarts, met.ID)
			continue
		}
		_ = verifier.ReadHandovers(c.Verifier().MarshalHandovers())
		return
	}
}

// create saves both keys before it writes to the bucket, so it can be run again if it is cut short.
func (h *bucketHome) create(command *cobra.Command, others []string) error {
	recipients, err := parseRecipients(others)
	if err != nil {
		return err
	}
	if err := bucket.CheckUnused(command.Context(), h.store, h.network); errors.Is(err, bucket.ErrExists) {
		return fmt.Errorf("%w: to share it, copy its key, or run `tidewater bucket recover`", err)
	} else if err != nil {
		return err
	}
	recovery, err := h.makeRecoveryKey()
	if err != nil {
		return fmt.Errorf("--recovery-key: %w", err)
	}
	if err := h.saveKey(vault.NewKey()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := h.ReadKey()
	if err != nil {
		return err
	}
	if err := bucket.Create(command.Context(), h.store, h.network, key, bucket.StandardLimits, append(recipients, recovery)...); err != nil {
		return err
	}
	if err := h.rehearse(command); err != nil {
		return err
	}
	command.Printf("Move %s offline, and restart the node. If both that and %s are lost, nobody can read the bucket.\n", h.recoveryKey, h.Key)
	return nil
}

func parseRecipients(texts []string) (recipients []age.Recipient, _ error) {
	for _, text := range texts {
		recipient, err := age.ParsePostQuantumRecipients(strings.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("--also: %w", err)
		}
		recipients = append(recipients, recipient...)
	}
	return recipients, nil
}

func (h *bucketHome) rotate(command *cobra.Command, others []string) error {
	recipients, err := parseRecipients(others)
	if err != nil {
		return err
	}
	mark, home, err := h.markRotation()
	if err != nil {
		return err
	}
	defer mark.Close()
	old, err := h.ReadKey()
	if err != nil {
		return err
	}
	recovery, err := h.makeRecoveryKey()
	if err != nil {
		return fmt.Errorf("--recovery-key: %w", err)
	}
	rotation := bucket.Rotation{Home: home, Old: old, Save: h.replaceKey, Recipients: append(recipients, recovery)}
	if err := rotation.Do(command.Context(), h.store, h.network); err != nil {
		return err
	} else if err := os.Remove(mark.Name()); err != nil {
		return err
	}
	command.Printf("%s has the new key. Copy it to every node that uses this bucket, and restart them and this one.\n", h.Key)
	command.Printf("Keep %s offline. Only that, and any that you gave with --also, can recover the key from now on.\n", h.recoveryKey)
	return h.rehearse(command)
}

// markRotation locks a file beside the key, which stays until a rotation has succeeded. It has the name under which this home tries.
func (h *bucketHome) markRotation() (mark *os.File, home string, err error) {
	path := h.Key + ".rotating"
	if err := durable.CreateSecret(path, fmt.Append(nil, rand.Uint64()), nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, "", err
	}
	if mark, err = os.Open(path); err != nil {
		return nil, "", err
	}
	var number uint64
	if err = filelock.TryLock(mark); err == nil {
		_, err = fmt.Fscan(mark, &number)
	}
	if err != nil {
		return nil, "", errors.Join(fmt.Errorf("%s: %w", path, err), mark.Close())
	}
	return mark, fmt.Sprintf("%016x", number), nil
}

func (h *bucketHome) replaceKey(key vault.Key) error {
	if len(key.Text()) > keyfile.MaxSize {
		return errors.New("the key has no room for another secret")
	}
	return durable.WriteFile(h.Key, key.Text())
}

func (h *bucketHome) reencrypt(command *cobra.Command) error {
	key, err := h.ReadKey()
	if err != nil {
		return err
	}
	var written, damaged int
	err = bucket.Open(command.Context(), h.store, h.network, key).Reencrypt(func(name string, damage error) {
		if damage != nil {
			command.Println(damage)
			damaged++
		} else {
			command.Printf("%s is under the new key\n", name)
			written++
		}
	})
	if err != nil {
		return fmt.Errorf("%w: run it again to go on", err)
	} else if damaged > 0 {
		return fmt.Errorf("%d objects are damaged, and were left as they are: run it again once an archive has mended them", damaged)
	}
	command.Printf("Encrypted %d objects again. No older key opens any that the store lists.\n", written)
	return nil
}

func (h *bucketHome) makeRecoveryKey() (age.Recipient, error) {
	made, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	text := fmt.Appendf(nil, "# The recovery key of a Tidewater bucket.\n# public key: %v\n%v\n", made.Recipient(), made)
	if err := durable.CreateSecret(h.recoveryKey, text, nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	identities, err := h.readRecoveryKey()
	if err != nil {
		return nil, err
	}
	if identity, hybrid := identities[0].(*age.HybridIdentity); hybrid {
		return identity.Recipient(), nil
	}
	return nil, errors.New("it is no post-quantum age identity: name a new file, or make one with `age-keygen -pq`")
}

func (h *bucketHome) readRecoveryKey() ([]age.Identity, error) {
	text, err := keyfile.Read(h.recoveryKey)
	if err != nil {
		return nil, err
	}
	return age.ParseIdentities(bytes.NewReader(text))
}

func (h *bucketHome) saveKey(key vault.Key) error {
	owner, err := os.Stat(filepath.Join(h.dir, config.FileName))
	if err != nil {
		return err
	}
	return durable.CreateSecret(h.Key, key.Text(), owner)
}

// recoverKey uses nothing of the home but its settings and the genesis.
func (h *bucketHome) recoverKey(ctx context.Context) (vault.Key, error) {
	identities, err := h.readRecoveryKey()
	if err != nil {
		return vault.Key{}, fmt.Errorf("--recovery-key: %w", err)
	}
	key, err := bucket.Recover(ctx, h.store, h.network, identities...)
	if err != nil {
		return key, err
	}
	if own, err := h.ReadKey(); err == nil && !key.Follows(own) {
		return key, fmt.Errorf("%s is not the key that the bucket gives. If that file is another bucket's, move it aside. If it is newer, run `tidewater bucket rotate`", h.Key)
	}
	return key, nil
}

func (h *bucketHome) regainKey(command *cobra.Command) error {
	key, err := h.recoverKey(command.Context())
	if err != nil {
		return err
	}
	if err := bucket.Open(command.Context(), h.store, h.network, key).MendSettings(bucket.StandardLimits); err != nil {
		return err
	}
	if own, unread := h.ReadKey(); own != key {
		save := h.saveKey
		if unread == nil { // It is from before a rotation.
			save = h.replaceKey
		}
		if err := save(key); err != nil {
			return fmt.Errorf("%s can't be written, or must be moved aside: %w", h.Key, err)
		}
	}
	command.Printf("%s has the key of bucket %x.\n", h.Key, bucket.IDOf(key))
	return nil
}

func (h *bucketHome) rehearse(command *cobra.Command) error {
	key, err := h.recoverKey(command.Context())
	if err != nil {
		return err
	}
	command.Printf("The recovery key gives the key of bucket %x.\n", bucket.IDOf(key))
	inspector, err := bucket.Open(command.Context(), h.store, h.network, key).Inspect()
	if err != nil || inspector.Volumes() == 0 {
		return err
	}
	last := inspector.Volumes() - 1
	_, err = h.checkVolumes(command, inspector, slices.Values(slices.Compact([]uint64{0, rand.Uint64N(last + 1), last})))
	return err
}

func (h *bucketHome) check(command *cobra.Command, from uint64) error {
	key, err := h.ReadKey()
	if err != nil {
		return err
	}
	inspector, err := bucket.Open(command.Context(), h.store, h.network, key).Inspect()
	if err != nil {
		return err
	}
	if known, err := inspector.Expect(disk.OS{}, h.ledger); err != nil {
		return err
	} else if !known {
		command.PrintErrf("warning: %s has no notes of this bucket, so only the store says where the history ends\n", h.ledger)
	}
	height, volumesErr := h.checkVolumes(command, inspector, func(yield func(uint64) bool) {
		for number := min(from, max(inspector.Volumes(), 1)-1); number < inspector.Volumes() && yield(number); number++ {
		}
	})
	var restErr error
	err = inspector.CheckRest(height, func(damage error) {
		command.Println(damage)
		restErr = errors.New("objects besides the volumes are damaged or missing")
	})
	return errors.Join(volumesErr, restErr, err)
}

func (h *bucketHome) checkVolumes(command *cobra.Command, inspector *bucket.Inspector, numbers iter.Seq[uint64]) (lastSound uint64, _ error) {
	var checked, damaged int
	for number := range numbers {
		switch heights, err := inspector.Check(number); {
		case errors.Is(err, vault.ErrDamaged):
			command.Printf("volume %d: %v\n", number, err)
			damaged++
		case errors.Is(err, chain.ErrUnknownElectorate):
			return lastSound, fmt.Errorf("volume %d: %w: start the node, or run `tidewater handovers`", number, err)
		case err != nil:
			return lastSound, fmt.Errorf("volume %d: %w", number, err)
		default:
			command.Printf("volume %d: heights %d to %d are sound\n", number, heights.First, heights.Last)
			lastSound = heights.Last
		}
		checked++
	}
	if damaged > 0 {
		return lastSound, fmt.Errorf("%d of the %d volumes that were read are damaged, or their indexes are. An archive mends each when it meets it", damaged, checked)
	}
	command.Printf("Checked %d of %d volumes.\n", checked, inspector.Volumes())
	return lastSound, nil
}
