package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"example.com/relay/internal/config"
)

func (s *server) listen(c *config.Node) (*http.Server, error) {
	if err := s.readToken(c); err != nil {
		return nil, err
	}
	open, private := routes(s, s.stop)
	open.HandleFunc("/v1/", s.desk())
	private.HandleFunc("GET /counts", s.serveCounts)
	private.HandleFunc("GET /may-stop", s.serveMayStop)
	private.HandleFunc("GET /may-remove", s.serveMayRemove)
	private.HandleFunc("POST /wind-up/{committee}", s.serveWindUp)
	return listen(c.Admin.Listen, open)
}

func listen(address string, handler http.Handler) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	web := &http.Server{Handler: handler, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 8 << 10}
	go web.Serve(impatientListener{listener})
	return web, nil
}

// A process is a node, or a gateway.
type process interface {
	unready(context.Context) (why, err error)
	status(context.Context) (*Status, error)
	admits(header string) bool
	reload() error
}

// routes are those that every process has. The first leads to the second, for a caller with the token.
func routes(s process, stop func()) (open, private *http.ServeMux) {
	open, private = http.NewServeMux(), http.NewServeMux()
	open.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		// A node that is replaying its log is slow, and must not be killed for it.
		if _, err := s.unready(r.Context()); err != errStarting {
			answer(w, err, http.StatusServiceUnavailable)
		}
	})
	open.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		why, err := s.unready(r.Context())
		answer(w, errors.Join(why, err), http.StatusServiceUnavailable)
	})
	guarded := func(w http.ResponseWriter, r *http.Request) {
		if s.admits(r.Header.Get("Authorization")) {
			private.ServeHTTP(w, r)
		} else {
			http.Error(w, "send the header Authorization: Bearer TOKEN, with this node's admin token", http.StatusUnauthorized)
		}
	}
	open.HandleFunc("/", guarded)
	open.HandleFunc("GET /v1/admission", guarded)

	private.HandleFunc("GET /v1/admission", showing(s, func(w http.ResponseWriter, _ *http.Request, status *Status) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status.Admission) // It fails only if the caller has gone.
	}))
	private.HandleFunc("GET /status", showing(s, func(w http.ResponseWriter, _ *http.Request, status *Status) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status) // It fails only if the caller has gone.
	}))
	private.HandleFunc("GET /metrics", showing(s, serveMetrics))
	private.HandleFunc("POST /reload", func(w http.ResponseWriter, _ *http.Request) { answer(w, s.reload(), http.StatusConflict) })
	private.HandleFunc("POST /stop", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "0") // So that the answer is whole before we go.
		_ = http.NewResponseController(w).Flush()
		stop()
	})
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return open, private
}

func showing(s process, show func(http.ResponseWriter, *http.Request, *Status)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if status, err := s.status(r.Context()); err != nil {
			answer(w, err, http.StatusServiceUnavailable)
		} else {
			show(w, r, status)
		}
	}
}

func answer(w http.ResponseWriter, err error, code int) {
	if err != nil {
		http.Error(w, err.Error(), code)
	} else {
		fmt.Fprintln(w, "ok")
	}
}

// writeTime is how long a reader may take over each part of an answer. A stuck one would hold a descriptor, and all that a trace goes on to record.
const writeTime = 30 * time.Second

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return impatientConn{conn}, err
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(writeTime)) // Write reports a connection that has ended.
	return c.Conn.Write(p)
}
