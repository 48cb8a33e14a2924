package access

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestACallerFollowsNoRedirection(t *testing.T) {
	inside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirection was followed") }))
	defer inside.Close()
	for _, status := range []int{http.StatusFound, http.StatusTemporaryRedirect} {
		stranger := httptest.NewServer(http.RedirectHandler(inside.URL, status))
		defer stranger.Close()
		response, err := NewCaller(stranger.Client().Transport).Post(stranger.URL, "application/json", nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
}
