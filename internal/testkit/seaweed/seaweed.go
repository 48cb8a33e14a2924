// Package seaweed gives tests a real S3-compatible store: SeaweedFS, on loopback and with its telemetry off.
package seaweed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const (
	accessKey, secretKey = "tidewater-test", "only-for-a-test"
	identities           = `{"identities": [{"name": "test", "credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}], "actions": ["Admin"]}]}`
	patience             = 3 * time.Minute
)

// A Server stops when the test ends.
type Server struct {
	t                     testing.TB
	endpoint, credentials string
}

// Start starts a server, or skips the test if the program weed is not on the PATH.
func Start(t testing.TB) *Server {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	dir := t.TempDir()
	s := &Server{t: t, credentials: filepath.Join(dir, "credentials")}
	must.Succeed(t, os.WriteFile(s.credentials, []byte("[default]\naws_access_key_id = "+accessKey+"\naws_secret_access_key = "+secretKey+"\n"), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	// On an address of its own, no other test's connection can take a port between its choice and its use.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	command := exec.Command("weed", "-logtostderr", "server", "-dir=.", "-ip="+host, "-ip.bind="+host, "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=200", "-volume.minFreeSpace=1GiB", "-s3", "-s3.config=s3.json", "-s3.ip.bind="+host, "-s3.port.iceberg=0",
		"-s3.localSocket=s3.socket", "-filer.localSocket=filer.socket")
	ports := freePorts(host, 8)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	s.endpoint = fmt.Sprintf("http://%s:%d", host, ports[0])
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	command.Dir, command.Stderr, command.Env = dir, log, []string{"HOME=" + dir}
	must.Succeed(t, command.Start())
	t.Cleanup(func() {
		_, _, _ = command.Process.Kill(), command.Wait(), log.Close()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the log of SeaweedFS ends:\n%s", text[max(0, len(text)-1000):])
		}
	})
	return s
}

func freePorts(host string, count int) (ports []int) {
	for range count {
		listener := must.Get(net.Listen("tcp", host+":0"))
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}

// Bucket makes a bucket, and returns once it takes objects.
func (s *Server) Bucket(name string) objects.Settings {
	settings := objects.Settings{Endpoint: s.endpoint, Name: name, Credentials: s.credentials}
	bucket := must.Get(objects.NewS3(settings))
	admin := s3.New(s3.Options{BaseEndpoint: &s.endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return objects.ReadCredentials(s.credentials) })})
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	// A server that starts quickly may take one object, and then none for 15 s.
	for taken := 0; ; time.Sleep(100 * time.Millisecond) {
		_, _ = admin.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name}) // The next request shows whether it is there.
		err := bucket.Put(ctx, "probe", make([]byte, 64<<10))
		if err == nil && bucket.Delete(ctx, "probe") == nil {
			if taken++; taken == 3 {
				return settings
			}
		} else if ctx.Err() != nil {
			s.t.Fatalf("SeaweedFS has not started: %v", err)
		}
	}
}
