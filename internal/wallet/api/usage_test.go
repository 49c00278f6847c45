package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallerWaitsOnlyForItsOwnWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUsage()
		took := func(caller string, units int) time.Duration {
			began := time.Now()
			_ = u.spend(t.Context(), caller, units)
			return time.Since(began).Round(time.Millisecond)
		}
		const flood = unitsAtOnce + 5*unitsPerSecond
		if d := took("A:0", flood); d != 5*time.Second {
			t.Errorf("a flood waited %v", d)
		}
		go took("A:0", flood)
		synctest.Wait()
		if other, provider := took("A:1", pageCost), took("", flood); other+provider > 0 {
			t.Errorf("another customer waited %v, and the provider %v", other, provider)
		}
		decline := &request{Request: &http.Request{Pattern: "POST /v1/offers/{id}/decline"}, usage: u, customer: "A:0"}
		go took(decline.payer(), flood)
		synctest.Wait()
		accept := &request{Request: &http.Request{Pattern: "POST /v1/offers/{id}/accept"}, usage: u, customer: "A:0"}
		if began := time.Now(); accept.spend(callCost) != nil || time.Since(began) > 0 {
			t.Error("its own acceptance waited behind its reading, or its declining")
		}
		if began := time.Now(); u.trySpend(t.Context(), "A:0", callCost) || time.Since(began) != maxPause {
			t.Error("the flood should be refused, and slowly")
		}
	})
}

func TestAHandshakeIsChargedToItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, errs := newUsage(), make(chan error)
		const allowed = (unitsAtOnce + unitsPerSecond) / handshakeCost
		for range allowed + 10 {
			ours, theirs := net.Pipe()
			go tls.Client(theirs, &tls.Config{ServerName: "wallet", CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
			go func() { errs <- tls.Server(ours, &tls.Config{GetConfigForClient: u.greet}).Handshake() }()
		}
		refused := 0
		for range allowed + 10 {
			if strings.Contains((<-errs).Error(), "too many") { // The rest fail later, for want of a certificate.
				refused++
			}
		}
		if refused != 10 {
			t.Errorf("it refused %d", refused)
		}
	})
}

func TestWhoeverHasMostConnectionsLosesItsOldest(t *testing.T) {
	c := newConns(4)
	dial := func(customer string) net.Conn {
		ours, theirs := net.Pipe()
		c.claim(new(http.Request).WithContext(c.opened(context.Background(), ours)), customer)
		return theirs
	}
	_, _, oldest, _, _ := dial(""), dial("A:0"), dial("A:1"), dial("A:1"), dial("A:1")
	dial("A:2")
	_ = oldest.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := oldest.Read(make([]byte, 1)); err != io.EOF || len(c.places) != 4 || len(c.byHolder) != 3 {
		t.Errorf("it reads %v, and %d holders have %d connections", err, len(c.byHolder), len(c.places))
	}
}

func TestAStrangerIsKnownByItsAddressOrItsIPv6Network(t *testing.T) {
	if sourceOf("192.0.2.1:1") != sourceOf("[::ffff:192.0.2.1]:2") || sourceOf("192.0.2.1:1") == sourceOf("192.0.2.2:1") ||
		sourceOf("[2001:db8::1]:1") != sourceOf("[2001:db8::2]:1") {
		t.Error(sourceOf("192.0.2.1:1"), sourceOf("[2001:db8::1]:1"))
	}
}
