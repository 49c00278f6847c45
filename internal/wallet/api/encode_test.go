package api

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/text/jsonout/jsontest"
)

func TestAnEventIsAsEncodingJSONWritesIt(t *testing.T) {
	jsontest.Agrees(t, func(e *client.Event) []byte { return appendEvent(nil, news{Event: e}) })
}
