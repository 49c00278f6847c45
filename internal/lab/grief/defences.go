package main

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/ration"
	"example.com/relay/internal/protocol"
)

// limits are those of the defence named "on".
var limits config.Limits

var defences = map[string]func() defence{
	"off":       func() defence { return pool{ration.New(config.Limits{Off: true})} },
	"on":        func() defence { return pool{ration.New(limits)} },
	"buckets":   func() defence { return newBuckets(40) },
	"buckets70": func() defence { return newBuckets(70) },
}

type pool struct{ *ration.Pool }

func (p pool) admit(now protocol.Instant, r ration.Request, free protocol.Amount) (claim, protocol.Amount) {
	d := p.Admit(now, r, free)
	if d.Claim == nil {
		return nil, d.Share
	}
	return d.Claim, d.Share
}
