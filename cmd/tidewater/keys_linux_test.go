package main

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/keys"
)

// atTerminal runs a command line, and types an answer at each of its prompts.
func atTerminal(t *testing.T, dir, line string, answers ...string) (string, error) {
	keyboard := must.Get(os.OpenFile("/dev/ptmx", os.O_RDWR, 0))
	defer keyboard.Close()
	must.Succeed(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", must.Get(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	var output strings.Builder
	command := clitest.Self.Command(t, dir, strings.Fields(line)...)
	command.Stdin, command.Stdout, command.Stderr = terminal, &output, terminal
	must.Succeed(t, command.Start())
	terminal.Close()
	screen := bufio.NewReader(keyboard)
	for _, answer := range answers {
		if shown, err := screen.ReadString(':'); err != nil || strings.Contains(shown, answers[0]) {
			t.Fatalf("%s: the screen shows %q, %v", line, shown, err)
		}
		must.Get(keyboard.WriteString(answer + "\r"))
	}
	err := command.Wait()
	return strings.TrimSpace(output.String()), err
}

func TestKeygenEncryptsWheneverItCanGetAPassphrase(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	opens := func(name, passphrase string) bool {
		_, err := keys.Parse(must.Get(os.ReadFile(filepath.Join(dir, name))), passphrase)
		return err == nil
	}
	const keygen = "keygen member --member 7 --out typed.key"
	if _, err := atTerminal(t, dir, keygen, "high tide", "high time"); err == nil {
		t.Error("two passphrases that differ were taken")
	}
	public := must.Get(atTerminal(t, dir, keygen, "high tide", "high tide"))
	if again, err := atTerminal(t, dir, "public-key typed.key", "high tide"); again != public {
		t.Errorf("made %s, and read %s: %v", public, again, err)
	}
	clitest.Self.Fail(t, dir, "public-key typed.key", "give --passphrase-file")

	clitest.Self.Fail(t, dir, "keygen member --member 7 --out plain.key", "or --plain")
	if clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out plain.key"); !opens("plain.key", "") {
		t.Error("a plain key needs a passphrase")
	}
	clitest.WriteText(t, dir, "passphrase", "low tide\n")
	clitest.Self.Succeed(t, dir, "encrypt-key plain.key --new-passphrase-file passphrase")
	if opens("plain.key", "") || !opens("plain.key", "low tide") {
		t.Error("encrypt-key did not encrypt with that passphrase")
	}
}
