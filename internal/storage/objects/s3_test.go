package objects_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
)

func behaves(t *testing.T, store objects.Store) {
	ctx := t.Context()
	for _, name := range []string{"a/2", "a/1", "a/3", "b/1"} {
		must.Succeed(t, store.Put(ctx, name, []byte("contents of "+name)))
	}
	must.Succeed(t, errors.Join(store.Delete(ctx, "a/3"), store.Delete(ctx, "a/4")))
	for want, span := range map[string][2]int64{"tents": {3, 5}, "a/2": {12, 100}, "": {100, 5}} {
		if got, err := store.Get(ctx, "a/2", span[0], span[1]); string(got) != want || err != nil {
			t.Errorf("the bytes %v are %q, %v", span, got, err)
		}
	}
	if _, err := store.Get(ctx, "a/3", 0, 1); !errors.Is(err, objects.ErrNotFound) {
		t.Errorf("a deleted object gives %v", err)
	}
	for after, want := range map[string][]string{"a/": {"a/1", "a/2"}, "a/1": {"a/2"}, "a/15": {"a/2"}, "a/2": nil} {
		if got := must.Get(store.List(ctx, "a/", after, 5)); !slices.Equal(got, want) {
			t.Errorf("after %s come %q", after, got)
		}
	}
	if got := must.Get(store.List(ctx, "a/", "a/", 1)); !slices.Equal(got, []string{"a/1"}) {
		t.Errorf("the first is %q", got)
	}
}

func TestMemoryBehavesAsAStoreMust(t *testing.T) { behaves(t, new(objects.Memory)) }

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestARealServerBehavesAsAStoreMustAndItsRefusalsAreClear(t *testing.T) {
	testkit.Slow(t)
	settings := seaweed.Start(t).Bucket("history")
	behaves(t, must.Get(objects.NewS3(settings)))
	other, stranger := settings, settings
	other.Name, stranger.Credentials = "other", writeFile(t, "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b")
	for want, wrong := range map[string]objects.Settings{"no bucket called other": other, "refuses the credentials": stranger} {
		if _, err := must.Get(objects.NewS3(wrong)).Get(t.Context(), "a/1", 0, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
}

func TestOnlyTheConfiguredEndpointIsCalled(t *testing.T) {
	var elsewhere, here atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { elsewhere.Add(1) }))
	defer other.Close()
	own := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		here.Add(1)
		http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
	}))
	defer own.Close()
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv(name, other.URL)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	store := must.Get(objects.NewS3(objects.Settings{Endpoint: own.URL, Name: "history"}))
	if _, err := store.Get(t.Context(), "a", 0, 1); err == nil || !strings.HasPrefix(err.Error(), "the bucket's credentials: the environment must have") || here.Load() > 0 {
		t.Errorf("without credentials: %v, after %d requests", err, here.Load())
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "b")
	if _, err := store.Get(t.Context(), "a", 0, 1); err == nil || here.Load() == 0 || elsewhere.Load() > 0 {
		t.Errorf("%v, after %d requests here and %d elsewhere", err, here.Load(), elsewhere.Load())
	}
	for _, endpoint := range []string{"", "store.example.com", "s3://history", "https://a:b@store.example.com"} {
		if _, err := objects.NewS3(objects.Settings{Endpoint: endpoint, Name: "history"}); err == nil {
			t.Errorf("%q passes as an endpoint", endpoint)
		}
	}
}

func TestCredentialsAreReadAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"[default]\naws_access_key_id = id\naws_secret_access_key = se=cret\n",
		"\ufeff# ours\r\nAWS_ACCESS_KEY_ID=id\r\nAWS_SECRET_ACCESS_KEY=se=cret\r\n",
		"export AWS_ACCESS_KEY_ID=\"id\"\nexport AWS_SECRET_ACCESS_KEY='se=cret'",
	} {
		if got, err := objects.ReadCredentials(writeFile(t, text)); err != nil || got.AccessKeyID != "id" || got.SecretAccessKey != "se=cret" {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
	if _, err := objects.ReadCredentials(writeFile(t, "[a]\naws_access_key_id=1\n[b]\naws_access_key_id=2\n")); err == nil || !strings.Contains(err.Error(), "one profile") {
		t.Errorf("two profiles give %v", err)
	}
}

// mock returns the settings of a store that answers as it is told.
func mock(t *testing.T, answer http.HandlerFunc) objects.Settings {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	return objects.Settings{Endpoint: server.URL, Name: "history", Credentials: writeFile(t, "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b")}
}

func TestAStoreThatListsFromTheStartGivesTheRightNamesOrAClearError(t *testing.T) {
	for truncated, want := range map[bool]string{false: "[b] <nil>", true: "ListObjectsV2"} {
		store := must.Get(objects.NewS3(mock(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>a</Key></Contents><Contents><Key>b</Key></Contents></ListBucketResult>", truncated)
		})))
		if got := fmt.Sprintln(store.List(t.Context(), "", "ab", 2)); !strings.Contains(got, want) {
			t.Errorf("got %s, and not %s", got, want)
		}
	}
}

func TestAnEndpointThatEndsInTheBucketsNameIsNamedAsTheCause(t *testing.T) {
	store := must.Get(objects.NewS3(mock(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	})))
	if _, err := store.List(t.Context(), "", "", 1); errors.Is(err, objects.ErrNotFound) || !strings.Contains(fmt.Sprint(err), "endpoint") {
		t.Errorf("it says %v", err)
	}
}

func TestACommandOutlastsAStoreThatAsksItToSlowDown(t *testing.T) {
	var requests atomic.Int64
	store := must.Get(objects.NewPatientS3(mock(t, func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) <= 3 {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		}
	})))
	must.Succeed(t, store.Put(t.Context(), "a", []byte("a")))
}
