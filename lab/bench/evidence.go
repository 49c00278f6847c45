package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// A breach may never show again, so a run that has one keeps all that could explain it.

// keepEvidence lists every breach, one to a line, and drops the nodes' data only if there is none.
func (r *run) keepEvidence() error {
	if r.report.Breaches+len(r.report.Unread) == 0 {
		return r.dropData()
	} else if r.report.Breaches == 0 {
		return nil // The data may show what the history does not.
	}
	var text []byte
	for _, f := range r.report.Breached {
		for _, breach := range f.All {
			text = fmt.Appendf(text, "%s\t%s\n", f.Check, breach)
		}
	}
	path := filepath.Join(r.Out, breachesFile)
	r.say("Every breach is listed in %s. Keep that folder until each is explained.", path)
	return os.WriteFile(path, text, 0o644)
}

// setAside moves some of an earlier run's files to a new folder beside them.
func (r *run) setAside(names []string) error {
	folder, err := os.MkdirTemp(r.Out, "breached-")
	if err != nil {
		return err
	}
	r.say("The last run here had breaches, so its record is moved to %s.", folder)
	for _, name := range names {
		err = errors.Join(err, os.Rename(filepath.Join(r.Out, name), filepath.Join(folder, name)))
	}
	return err
}
