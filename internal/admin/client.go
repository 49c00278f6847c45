package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.com/relay/internal/config"
)

const maxAnswer = 16 << 20

// A Client calls one node's admin endpoint.
type Client struct {
	URL, Token string
	HTTP       *http.Client // Nil for the default.

	data string // The node's folder, if it is on this machine.
}

// An Error is a node's own word on why it cannot do as it was asked.
type Error struct {
	Code    int // The HTTP status.
	Message string
}

func (e *Error) Error() string { return e.Message }

// ClientOf returns a client, on the same machine, of the node that a file configures.
// It reads little else of the file, so that it can tell a node to judge a bad one.
func ClientOf(path string) (*Client, error) {
	url, token, data, err := config.ReadAdmin(path)
	return &Client{URL: url, Token: token, data: data}, err
}

// Running reports whether a node on this machine is seen to use the data folder, wherever it listens.
func (c *Client) Running() bool { return occupied(c.data) }

// Status asks the node how it is.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	body, err := c.call(ctx, http.MethodGet, "/status")
	if err != nil {
		return nil, err
	}
	status := new(Status)
	return status, json.Unmarshal(body, status)
}

// Usage reads the CPU time and resident memory of the node's process from its metrics.
func (c *Client) Usage(ctx context.Context) (cpu time.Duration, memory int64, err error) {
	body, err := c.call(ctx, http.MethodGet, "/metrics")
	metric := func(name string) (value float64) {
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		_, _ = fmt.Sscan(rest, &value) // Zero on a system that does not tell.
		return value
	}
	return time.Duration(metric("process_cpu_seconds_total") * float64(time.Second)), int64(metric("process_resident_memory_bytes")), err
}

// Ready returns nil if the node has caught up, and otherwise why not.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodGet, "/readyz")
	return err
}

// Reload returns nil once the node runs by what its files now say.
func (c *Client) Reload(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodPost, "/reload")
	return err
}

// Stop does what SIGTERM does, and does not wait for the end.
func (c *Client) Stop(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodPost, "/stop")
	return err
}

func (c *Client) call(ctx context.Context, method, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, fmt.Errorf("reaching the node: %w", err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err == nil && response.StatusCode != http.StatusOK {
		err = &Error{response.StatusCode, strings.TrimSpace(string(body))}
	}
	return body, err
}
