package service

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// post gives a handler a request. Its length is -1 if it comes in chunks.
func post(handler http.Handler, body io.Reader, length int64) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodPost, "/call", body), httptest.NewRecorder()
	request.ContentLength = length
	request.Header.Set("Authorization", "Bearer secret")
	handler.ServeHTTP(answer, request)
	return answer
}

// serving returns a handler that reads the instructions, and then goes on.
func serving(next func(*Exchange) error) http.Handler {
	return New("secret", Call{Method: http.MethodPost, Path: "/call", Serve: func(x *Exchange) error {
		if _, err := x.Instructions(); err != nil {
			return err
		}
		return next(x)
	}})
}

func TestRequestsInChunksTakeOnlyTheRoomOfWhatTheyHaveSent(t *testing.T) {
	for size, want := range map[int]int{150: 30, MaxBytes - 2: maxBytesAtOnce / MaxBytes} {
		var handler http.Handler
		taken, body := 0, "["+strings.Repeat(" ", size)+"]"
		handler = serving(func(*Exchange) error { // Each waits for the next, so that all are being served at once.
			if taken++; taken < 30 {
				post(handler, strings.NewReader(body), -1)
			}
			return nil
		})
		for range 2 { // The room is given back.
			taken = 0
			if post(handler, strings.NewReader(body), -1); taken != want {
				t.Errorf("of %d bytes, %d are taken at once, want %d", size, taken, want)
			}
		}
	}
}

func TestABodyThatIsTooLargeIsReadToItsEndBeforeTheAnswer(t *testing.T) {
	for _, length := range []int64{2 * MaxBytes, -1} {
		body := strings.NewReader(strings.Repeat(" ", 2*MaxBytes))
		if answer := post(serving(nil), body, length); answer.Code != http.StatusRequestEntityTooLarge || body.Len() > 0 {
			t.Errorf("with a length of %d, the status is %d, and %d bytes are unread", length, answer.Code, body.Len())
		}
	}
}

func TestAStreamAsksProxiesNotToBufferIt(t *testing.T) {
	answer := post(serving(func(x *Exchange) error { return x.Line(1) }), strings.NewReader("[]"), 2)
	if answer.Header().Get("X-Accel-Buffering") != "no" {
		t.Errorf("the headers are %v", answer.Header())
	}
}

func TestFalseIsAnEmptyFieldUnlessItSaysMore(t *testing.T) {
	for kind, partial := range map[string]string{"FOP": "", "MODIFY": "false"} {
		fields := must.Get(asFields(map[string]any{"kind": kind, "closing_leg": false, "unsolicited": false, "wait": false, "partial": false, "amount": false}))
		if fields["closing_leg"]+fields["unsolicited"] != "" || fields["wait"] != "false" || fields["partial"] != partial || fields["amount"] != "false" {
			t.Errorf("the fields are %v", fields)
		}
	}
}

func TestABodyThatFindsNoRoomIsReadToItsEndBeforeTheAnswer(t *testing.T) {
	var handler http.Handler
	text := "[" + strings.Repeat(" ", MaxBytes-2) + "]"
	handler = serving(func(*Exchange) error { // Each waits for the next, until the room is full.
		body := strings.NewReader(text)
		if answer := post(handler, body, MaxBytes); answer.Code == http.StatusTooManyRequests && body.Len() > 0 {
			t.Errorf("%d bytes are unread", body.Len())
		}
		return nil
	})
	post(handler, strings.NewReader(text), MaxBytes)
}

// Bug 1596.
func TestABacklogOfLargeRequestsLeavesRoomForAHold(t *testing.T) {
	var handler http.Handler
	handler = serving(func(x *Exchange) error {
		if x.ContentLength == MaxBytes && post(handler, strings.NewReader("[]"), MaxBytes).Code == http.StatusTooManyRequests {
			if code := post(handler, strings.NewReader("[]"), 2).Code; code != http.StatusOK {
				t.Errorf("a small request gets %d", code)
			}
		}
		return nil
	})
	post(handler, strings.NewReader("[]"), MaxBytes)
}
