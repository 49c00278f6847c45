package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// inClear reports whether a request to a URL would leave this machine unencrypted.
func inClear(u *url.URL) bool {
	host := u.Hostname()
	return u.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback()
}

// CheckURLs returns the error that every call would, if one of the client's URLs would expose its token.
// It looks at a standby's too, so that a takeover is not the first to find out.
func (c *Client) CheckURLs() error {
	if u := c.nodes.plain; u != nil && !c.PlainHTTP {
		return &Error{Code: "malformed", Message: fmt.Sprintf("the token would cross the network in the clear to %s: use https://, or allow plain HTTP if a private network protects it", u.Redacted())}
	}
	return nil
}

// send makes a request that has the token. Package http would carry that along a redirect from HTTPS to plain HTTP on the same host.
func (c *Client) send(request *http.Request) (*http.Response, error) {
	if err := c.CheckURLs(); err != nil {
		return nil, err
	}
	careful := *c.HTTP
	careful.CheckRedirect = func(next *http.Request, via []*http.Request) error {
		const most = 10 // As package http has it.
		switch {
		case inClear(next.URL) && !c.PlainHTTP:
			return errors.New("a redirect to plain HTTP would expose the token")
		case c.HTTP.CheckRedirect != nil:
			return c.HTTP.CheckRedirect(next, via)
		case len(via) >= most:
			return errors.New("too many redirects")
		}
		return nil
	}
	return careful.Do(request)
}
