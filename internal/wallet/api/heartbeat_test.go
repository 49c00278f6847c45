package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
)

func TestAStreamBeatsWhileItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := httptest.NewRecorder()
		out := &stream{to: follower}
		out.beatWhile(time.Tick(client.Heartbeat), func() { time.Sleep(5*client.Heartbeat + time.Millisecond) })
		if beats := strings.Count(follower.Body.String(), ":\n\n"); beats != 5 {
			t.Fatalf("the follower got %d heartbeats in five seconds", beats)
		}
	})
}

func TestAFollowerThatHangsUpEndsOnlyItsOwnStream(t *testing.T) {
	defer func() {
		if aborted := recover(); aborted != http.ErrAbortHandler {
			t.Errorf("the handler ended with %v", aborted)
		}
	}()
	new(stream).beatWhile(nil, func() { panic(http.ErrAbortHandler) })
}
