package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Settings say where a bucket is. Nothing has a default that could lead anywhere else.
type Settings struct {
	// Endpoint is the store's URL, and Name the bucket's.
	Endpoint string `toml:"endpoint"`
	Name     string `toml:"name"`
	// Region is only what requests are signed for.
	Region string `toml:"region"`
	// Credentials is the path of a file: see ReadCredentials.
	Credentials string `toml:"credentials"`
}

// Check returns what is wrong with the settings, starting with the name of the setting.
func (s Settings) Check() error {
	switch at, err := url.Parse(s.Endpoint); {
	case err != nil || at.Scheme != "https" && at.Scheme != "http" || at.Host == "" || at.User != nil || at.RawQuery != "":
		return errors.New("endpoint: must be the store's URL, such as https://s3.example.com, with no credentials in it")
	case s.Name == "" || url.QueryEscape(s.Name) != s.Name:
		return fmt.Errorf("name: %q is not the plain name of a bucket", s.Name)
	}
	return nil
}

// maxConnections is enough for a lookup in every run of an index at once.
const maxConnections = 128

// S3 is a bucket of an S3-compatible store. It calls the endpoint of its settings and nothing else: it uses no proxy,
// follows no redirection, and the SDK's chain of credentials, which asks a cloud's metadata address, is not even linked.
type S3 struct {
	client *s3.Client
	bucket *string
}

// NewS3 makes no request. The credentials are read for each one, so they can be replaced without a restart. A request that
// fails is tried once more at once, since a node has desks waiting, and comes back to its own work by itself.
func NewS3(settings Settings) (*S3, error) { return newS3(settings, 2, 50*time.Millisecond) }

// NewPatientS3 is NewS3 for a command. It backs off and tries again for some seconds, as a busy store asks.
func NewPatientS3(settings Settings) (*S3, error) { return newS3(settings, 7, 100*time.Millisecond) }

// newS3 waits up to firstPause before the second attempt at a request, and twice as long before each later one.
func newS3(settings Settings, attempts int, firstPause time.Duration) (*S3, error) {
	if err := settings.Check(); err != nil {
		return nil, err
	}
	var protocols http.Protocols // Over HTTP/2 all requests would share one connection, and a timeout would not close it.
	protocols.SetHTTP1(true)
	return &S3{bucket: &settings.Name, client: s3.New(s3.Options{
		BaseEndpoint: &settings.Endpoint, UsePathStyle: true, Region: cmp.Or(settings.Region, "us-east-1"), DisableS3ExpressSessionAuth: new(true),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return ReadCredentials(settings.Credentials) }),
		HTTPClient: &http.Client{
			Transport: &http.Transport{
				MaxIdleConnsPerHost: maxConnections, MaxConnsPerHost: maxConnections, IdleConnTimeout: time.Minute, Protocols: &protocols,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.RateLimiter = attempts, ratelimit.None
			o.Backoff = retry.BackoffDelayerFunc(func(failed int, _ error) (time.Duration, error) {
				half := firstPause << failed / 4
				return half + rand.N(half), nil
			})
		}),
		// Not every store knows the newer checksums, and the caller checks more than they do.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}, nil
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	sum := md5.Sum(data) // Every store knows this checksum, and a bucket with Object Lock demands one.
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: &name, Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(sum[:]))})
	return s.explain(err)
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	object, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: &name, Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))})
	if codeOf(err) == "InvalidRange" {
		return nil, nil
	} else if err != nil {
		return nil, s.explain(err)
	}
	defer object.Body.Close()
	// HTTP lets a server ignore the range, and send the whole object.
	if middleware.GetRawResponse(object.ResultMetadata).(*smithyhttp.Response).StatusCode == http.StatusOK && object.ContentRange == nil {
		if _, err := io.CopyN(io.Discard, object.Body, offset); err != nil && err != io.EOF {
			return nil, err
		}
	} else if object.ContentRange != nil && !strings.HasPrefix(*object.ContentRange, fmt.Sprintf("bytes %d-", offset)) {
		return nil, fmt.Errorf("the store answers a request from byte %d with %q", offset, *object.ContentRange)
	}
	data := bytes.NewBuffer(make([]byte, 0, max(0, min(size, aws.ToInt64(object.ContentLength)))+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(object.Body, size))
	return data.Bytes(), err
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix, after string, limit int) (names []string, _ error) {
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: s.bucket, Prefix: &prefix, StartAfter: &after, MaxKeys: new(int32(limit))})
	for len(names) < limit && pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if codeOf(err) == "NoSuchKey" {
			return nil, fmt.Errorf("the store takes a listing of %s for a request for an object: leave the bucket's name out of the endpoint", *s.bucket)
		} else if err != nil {
			return nil, s.explain(err)
		}
		for _, object := range page.Contents {
			if name := aws.ToString(object.Key); name > after { // Not every store heeds start-after.
				names = append(names, name)
			}
		}
		if len(names) < limit && aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
			return nil, errors.New("the store cuts a listing short, and gives no token to go on with: it must support ListObjectsV2")
		}
	}
	return names[:min(limit, len(names))], nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: &name})
	return s.explain(err)
}

func codeOf(err error) string {
	if answer, found := errors.AsType[smithy.APIError](err); found {
		return answer.ErrorCode()
	}
	return ""
}

// explain puts the usual failures in an operator's terms.
func (s *S3) explain(err error) error {
	if unread, found := errors.AsType[credentialsError](err); found {
		return unread
	} else if unreached, found := errors.AsType[*url.Error](err); found {
		return fmt.Errorf("the store is out of reach: %w", unreached.Err)
	} else if answer, found := errors.AsType[*smithyhttp.ResponseError](err); found && answer.HTTPStatusCode() == http.StatusInternalServerError {
		return fmt.Errorf("%w: %w", ErrInternal, err)
	}
	switch code := codeOf(err); code {
	case "NoSuchKey":
		return ErrNotFound
	case "NoSuchBucket":
		return fmt.Errorf("the store has no bucket called %s", *s.bucket)
	case "AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken":
		return fmt.Errorf("the store refuses the credentials (%s): they must let it get, put, list and delete in %s", code, *s.bucket)
	}
	return err
}
