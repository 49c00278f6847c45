package admin

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/gateway"
)

// A gatewayServer stands for a gateway, which is in no directory and has no node's shell.
type gatewayServer struct {
	*gateway.Gateway
	started time.Time

	reloading    sync.Mutex
	reloadFailed atomic.Value // A string.
}

// ServeGateway is Serve for a gateway.
func ServeGateway(ctx context.Context, path string, rebuild bool) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	logTo(config.Log{})
	defer stderr().flush()
	c, err := config.LoadGateway(path)
	if err != nil {
		return err
	}
	logTo(c.Log)
	slog.Info("starting", "gateway", c.BIC, "version", Version(), "pid", os.Getpid(), "listen", c.Hub.Listen)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &gatewayServer{Gateway: gateway.New(c, rebuild), started: time.Now()}
	if c.Admin != nil {
		open, _ := routes(s, stop)
		web, err := listen(c.Admin.Listen, open)
		if err != nil {
			return fmt.Errorf("opening the admin endpoint: %w", err)
		}
		defer web.Close()
	}
	go func() {
		for range hangups {
			_ = s.reload() // It is logged.
		}
	}()
	return s.Run(ctx)
}

func (s *gatewayServer) admits(header string) bool {
	c := s.Settings()
	token, err := config.ReadToken(c.Resolve(c.Admin.TokenFile))
	return err == nil && subtle.ConstantTimeCompare([]byte(header), []byte("Bearer "+token)) == 1
}

func (s *gatewayServer) reload() error {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	next, err := s.Settings().Reread()
	if err != nil {
		slog.Error("kept the old configuration", "cause", err)
		s.reloadFailed.Store(err.Error())
		return err
	}
	s.Adopt(next)
	logTo(next.Log)
	s.reloadFailed.Store("")
	slog.Info("reloaded")
	return nil
}

func (s *gatewayServer) unready(context.Context) (why, err error) {
	if words := s.Status().Unready; words != "" {
		why = errors.New(words)
	}
	return why, nil
}

func (s *gatewayServer) status(context.Context) (*Status, error) {
	own := s.Status()
	status := &Status{
		Name: s.Settings().BIC, Role: "gateway", Version: Version(), Started: s.started, Now: time.Now(),
		Ready: own.Unready == "", Unready: own.Unready, StandingBy: own.StandingBy, LogDropped: stderr().dropped.Load(), Gateway: &own,
	}
	status.ReloadFailed, _ = s.reloadFailed.Load().(string)
	return status, nil
}

func (m *sheet) gateway(s *gateway.Status) {
	m.gauge("gateway_open", "Payments that have not ended, or whose last message the hub has yet to take.", float64(s.Open))
	m.gauge("gateway_open_since_seconds", "When the oldest of them began, or 0.", float64(max(s.OpenSince.Unix(), 0)))
	m.gauge("gateway_statements_owed", "Days that have ended, and whose statements the hub has not taken.", float64(s.StatementsOwed))
	m.gauge("gateway_certificate_expiry_seconds", "When its own certificate, or the last of the hub's, runs out.", float64(s.CertificatesEnd.Unix()))
	for direction, ended := range map[string]gateway.Ended{"outgoing": s.Outgoing, "incoming": s.Incoming} {
		const help = "Payments that have ended."
		m.counter("gateway_payments", help, ended.Settled, "direction", direction, "status", "settled")
		m.counter("gateway_payments", help, ended.Rejected, "direction", direction, "status", "rejected")
	}
	m.counter("gateway_unreadable", "Messages from the hub that it has refused with an admi.002.", s.Unreadable)
	const tries = "Tries at giving the hub a message."
	m.counter("gateway_hub_requests", tries, s.Delivered, "result", "answered")
	m.counter("gateway_hub_requests", tries, s.Undelivered, "result", "failed")
}
