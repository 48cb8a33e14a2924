package objects

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The store ignores ranges, and offers HTTP/2.
func TestARangeIsRightFromAnyStoreAndSharesNoConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "over ", r.Proto, " and more") }))
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "b")
	store, roots := must.Get(NewS3(Settings{Endpoint: server.URL, Name: "history"})), x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := store.client.Options().HTTPClient.(*http.Client).Transport.(*http.Transport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{RootCAs: roots}, true // As it does without a configuration.
	for offset, want := range map[int64]string{0: "over HTT", 5: "HTTP/1.1", 18: "more", 99: ""} {
		if got, err := store.Get(t.Context(), "a", offset, 8); err != nil || string(got) != want {
			t.Errorf("from byte %d it gives %q, %v", offset, got, err)
		}
	}
}

// A bucket with Object Lock takes no object without it.
func TestAnObjectIsPutWithItsChecksum(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-MD5") != "kAFQmDzST7DWlj99KOF/cg==" {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "b")
	must.Succeed(t, must.Get(NewS3(Settings{Endpoint: server.URL, Name: "history"})).Put(t.Context(), "a", []byte("abc")))
}

func TestAListingNeverHasTheNameThatItStartsAfter(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>a</Key></Contents><Contents><Key>b</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "b")
	if names, err := must.Get(NewS3(Settings{Endpoint: server.URL, Name: "history"})).List(t.Context(), "", "a", 9); fmt.Sprint(names) != "[b]" {
		t.Errorf("it lists %q, %v", names, err)
	}
}
