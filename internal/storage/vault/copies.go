package vault

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// CopiesFolder has what each rotation has put in escrow, under a name that no other can have.
const CopiesFolder = "keys"

// A Copy names one of those.
type Copy struct {
	// Secrets is how many the key has. Author stands for whoever wrote it.
	Secrets int
	Author  string
	// newest is a digest of the key's newest secret.
	newest string
}

// CopyBy returns the name for an author's copy of the key. The author may have no slash or hyphen.
func (k Key) CopyBy(author string) Copy {
	return Copy{k.Secrets(), author, digestOf([]byte(k.secrets[len(k.secrets)-secretSize:]))}
}

func digestOf(secret []byte) string { return hex.EncodeToString(derive(secret, "copy")[:16]) }

// Includes reports whether the key has every secret of a copy.
func (k Key) Includes(c Copy) bool {
	return c.Secrets <= k.Secrets() && Key{k.secrets[:c.Secrets*secretSize]}.CopyBy(c.Author) == c
}

// Name returns the object's name.
func (c Copy) Name() string {
	return fmt.Sprintf("%s/%06d-%s-%s.age", CopiesFolder, c.Secrets, c.Author, c.newest)
}

// PutCopy writes what Key.Escrow returned, as Put does.
func (v *Vault) PutCopy(c Copy, encrypted []byte) error { return v.put(c.Name(), encrypted, 0) }

// Copies lists them, those with the most secrets first.
func (v *Vault) Copies() (copies []Copy, _ error) {
	names, err := v.Names(CopiesFolder)
	for _, name := range slices.Backward(names) {
		var c Copy
		_, _ = fmt.Sscanf(strings.NewReplacer("-", " ", ".", " ").Replace(name), "%d %s %s", &c.Secrets, &c.Author, &c.newest) // A stray name fails the next test.
		if c.Secrets > 0 && c.Name() == CopiesFolder+"/"+name {
			copies = append(copies, c)
		}
	}
	return copies, err
}
