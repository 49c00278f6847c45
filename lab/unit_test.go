package lab

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheSystemdUnitCanWriteTheArchiveOfTheGuide(t *testing.T) {
	find := func(path, pattern string) string {
		text, err := os.ReadFile(path)
		found := regexp.MustCompile(pattern).FindSubmatch(text)
		if found == nil {
			t.Fatalf("%s has no %s (%v)", path, pattern, err)
		}
		return string(found[1])
	}
	archive, writable := find("../docs/guides/archive.md", `archive = '(.+?)'`), find("../deploy/relay@.service", `(?m)^ReadWritePaths=-(.+)`)
	if !strings.HasPrefix(archive, writable+"/") {
		t.Errorf("%s is not under %s", archive, writable)
	}
}
