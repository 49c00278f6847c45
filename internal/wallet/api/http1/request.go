package http1

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// parse reads a head that ends in an empty line, if it is usual: HTTP/1.1, a common method, a path, one host, every line ended
// by CR LF, and no field that changes how the message is framed or answered, but one plain Content-Length and a Connection.
// The request is then the one that net/http would make of it.
func parse(head []byte) (r http.Request, usual bool) {
	line, rest, _ := strings.Cut(string(head), "\r\n")
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	switch method {
	case http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete:
	default:
		return r, false
	}
	at, err := url.ParseRequestURI(target)
	if err != nil || target[0] != '/' || version != "HTTP/1.1" {
		return r, false
	}
	r = http.Request{Method: method, URL: at, RequestURI: target, Proto: version, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}}
	values := make([]string, 0, strings.Count(rest, "\n"))
	for rest != "\r\n" {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, found := strings.Cut(line, ":")
		if !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return r, false
		}
		name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " \t")
		earlier := r.Header[name]
		switch name {
		case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
			return r, false
		case "Host":
			if r.Host != "" || value == "" || !httpguts.ValidHostHeader(value) {
				return r, false
			}
			r.Host = value
			continue
		case "Content-Length":
			length, err := strconv.ParseUint(value, 10, 32)
			if r.ContentLength = int64(length); err != nil || earlier != nil || length > usualBody {
				return r, false
			}
		case "Connection":
			if r.Close = strings.EqualFold(value, "close"); earlier != nil || !r.Close && !strings.EqualFold(value, "keep-alive") {
				return r, false
			}
		}
		if values = append(values, value); earlier == nil {
			r.Header[name] = values[len(values)-1 : len(values) : len(values)]
		} else {
			r.Header[name] = append(earlier, value)
		}
	}
	return r, r.Host != ""
}
