package config

import (
	"errors"
	"fmt"
	"regexp"
)

// remotePath matches s3://bucket and host:/folder. The system would take either for a local folder whose name ends in a colon.
var remotePath = regexp.MustCompile(`^[^/]+:/`)

// CheckLocal refuses a URL, or another machine's path, where a file or a folder is wanted.
func CheckLocal(path string) error {
	if remotePath.MatchString(path) {
		return fmt.Errorf("%s is a URL or is on another machine, and only a path on this one will do: mount it, or copy with other tools", path)
	}
	return nil
}

// checkPaths covers the settings that would be made or done without. Any other names a file that must be there.
func (n *Node) checkPaths(text []byte) error {
	r := &review{Node: n, text: text}
	for _, s := range [][2]string{{"key_file", n.KeyFile}, {"directory", n.Directory}, {"data", n.Data}, {"archive", n.Archive}} {
		err := CheckLocal(s[1])
		r.need(err == nil || s[0] == "archive" && IsStore(s[1]), s[0], "%v", err)
	}
	return errors.Join(r.problems...)
}
