package http1

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A parser reads the heads of one connection. Its caller sends much the same each time, so it reads only the parts that have changed.
// A request shares its URL and its fields with the next, so a handler must not change those, nor read them once it has returned.
type parser struct {
	request       http.Request
	line          string   // Its first, if that was usual.
	before, after string   // The rest, on either side of the length, if that was usual.
	length        []string // The values of Content-Length, if it has that.
}

// parse reads a head that ends in an empty line, if it is usual: HTTP/1.1, a common method, a path, one host, every line ended
// by CR LF, and no field that changes how the message is framed or answered, but one plain Content-Length and a Connection.
// The request is then the one that net/http would make of it. Otherwise it is nil.
func (p *parser) parse(head []byte) *http.Request {
	line, fields, _ := bytes.Cut(head, []byte("\r\n"))
	if (p.line != "" && p.line == string(line) || p.readLine(string(line))) && (p.repeats(fields) || p.readFields(string(fields))) {
		return &p.request
	}
	*p = parser{}
	return nil
}

func (p *parser) readLine(line string) (usual bool) {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	switch method {
	case http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete:
	default:
		return false
	}
	at, err := url.ParseRequestURI(target)
	r := &p.request
	p.line, r.Method, r.URL, r.RequestURI, r.Proto, r.ProtoMajor, r.ProtoMinor = line, method, at, target, version, 1, 1
	return err == nil && target[0] == '/' && version == "HTTP/1.1"
}

// repeats takes fields that differ from the last in their length at most.
func (p *parser) repeats(fields []byte) bool {
	end := len(fields) - len(p.after)
	if p.before == "" || end < len(p.before) || string(fields[:len(p.before)]) != p.before || string(fields[end:]) != p.after {
		return false
	}
	digits := fields[len(p.before):end]
	if p.length == nil {
		return len(digits) == 0
	}
	if p.length[0] != string(digits) {
		p.length[0] = string(digits)
	}
	return p.readLength(p.length[0])
}

func (p *parser) readLength(digits string) (usual bool) {
	length, err := strconv.ParseUint(digits, 10, 32)
	p.request.ContentLength = int64(length)
	return err == nil && length <= usualBody
}

func (p *parser) readFields(fields string) (usual bool) {
	r := &p.request
	r.Header, r.Host, r.ContentLength, r.Close = http.Header{}, "", 0, false
	p.before, p.after = fields, ""
	values := make([]string, 0, strings.Count(fields, "\n"))
	for rest := fields; rest != "\r\n"; {
		start := len(fields) - len(rest)
		var line string
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, found := strings.Cut(line, ":")
		if !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " \t")
		earlier := r.Header[name]
		switch name {
		case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
			return false
		case "Host":
			if r.Host != "" || value == "" || !httpguts.ValidHostHeader(value) {
				return false
			}
			r.Host = value
			continue
		case "Content-Length":
			if earlier != nil || !p.readLength(value) {
				return false
			}
			start += strings.Index(line, value)
			p.before, p.after = fields[:start], fields[start+len(value):]
		case "Connection":
			if r.Close = strings.EqualFold(value, "close"); earlier != nil || !r.Close && !strings.EqualFold(value, "keep-alive") {
				return false
			}
		}
		if values = append(values, value); earlier == nil {
			r.Header[name] = values[len(values)-1 : len(values) : len(values)]
		} else {
			r.Header[name] = append(earlier, value)
		}
	}
	p.length = r.Header["Content-Length"]
	return r.Host != ""
}
