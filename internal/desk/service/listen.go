package service

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"regexp"
	"runtime"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

var credentialForm = regexp.MustCompile(`^[!-~]{32,512}$`)

// Credential reads the secret that callers must show. If the file is absent, it makes one.
func Credential(path string) (string, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.CreateSecret(path, []byte(rand.Text()+rand.Text()+"\n"), nil)
	} else if err == nil && runtime.GOOS != "windows" && info.Mode().Perm()&0o007 != 0 {
		err = fmt.Errorf("%s is open to every user of this machine, and whoever has it can move your assets: chmod o= it", path)
	}
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(path)
	secret := strings.TrimSpace(string(text))
	if err == nil && !credentialForm.MatchString(secret) {
		err = fmt.Errorf("%s must hold one word of 32 to 512 ASCII characters; name a new file to have one made", path)
	}
	return secret, err
}

// Listen refuses an address that other machines can reach, unless there are a certificate and a key for TLS.
func Listen(address, certificateFile, keyFile string, log *slog.Logger) (net.Listener, error) {
	if certificateFile != "" {
		certificate, err := access.OpenCertificate(certificateFile, keyFile, log)
		if err != nil {
			return nil, err
		}
		return tls.Listen("tcp", address, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Current(), nil }})
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	} else if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("other machines could reach %s, so give --tls-cert and --tls-key", address)
	}
	return net.Listen("tcp", resolved.String())
}
