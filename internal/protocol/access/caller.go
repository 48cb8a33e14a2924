package access

import "net/http"

// NewCaller returns the HTTP client by which to call a node. It follows no redirection, or whoever answers at a node's
// address could have its callers send requests to any address inside their own networks.
func NewCaller(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
