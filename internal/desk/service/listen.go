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
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"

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

// Listen takes an address with a slash for a Unix socket. It refuses an address that other machines can reach, unless there are a certificate and a key for TLS.
func Listen(address, certificateFile, keyFile string, log *slog.Logger) (net.Listener, error) {
	if strings.Contains(address, "/") {
		if certificateFile != "" {
			return nil, errors.New("a socket's file needs no --tls-cert")
		}
		return listenAtFile(address)
	}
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

// listenAtFile refuses a directory in which another user could put a socket while the service is down, and so be given the credential.
func listenAtFile(path string) (net.Listener, error) {
	if directory, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, err
	} else if runtime.GOOS != "windows" && directory.Mode().Perm()&0o002 != 0 {
		return nil, fmt.Errorf("every user of this machine can write in %s, and so could take the service's place", filepath.Dir(path))
	}
	if left, err := os.Lstat(path); err == nil && left.Mode().Type() == fs.ModeSocket {
		if running, err := net.Dial("unix", path); err == nil {
			running.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) { // A service that was killed has left it.
			_ = os.Remove(path) // If that fails, so does what follows.
		}
	}
	return net.Listen("unix", path)
}
