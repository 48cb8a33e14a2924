package service

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strings"
	"time"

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
func Listen(address, certificateFile, keyFile string) (net.Listener, error) {
	if certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return nil, err
		}
		return tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{certificate}})
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	} else if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("other machines could reach %s, so give --tls-cert and --tls-key", address)
	}
	return net.Listen("tcp", resolved.String())
}

// Run serves until ctx ends. What is then on its way is undecided, as after a crash.
func Run(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
