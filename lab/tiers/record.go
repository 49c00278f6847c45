package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const resultsFile = "results.tsv"

// A record is a folder with each job's output, and a line of resultsFile for each that has ended.
type record struct {
	folder string
	screen io.Writer

	mu       sync.Mutex
	results  *os.File
	passed   int
	notable  []string // The lines of jobs that failed, and of tests that were skipped for want of cores.
	failures []string // The gist of each, since a reader may be shown only the end of the screen.
	err      error
}

// newRecord refuses a folder that has results, so that running again hides no failure.
func newRecord(folder string, screen io.Writer) (*record, error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, fmt.Errorf("--out: %w", err)
	}
	results, err := os.OpenFile(filepath.Join(folder, resultsFile), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	commit, _ := exec.Command("git", "describe", "--always", "--dirty").Output()
	_, err = fmt.Fprintf(results, "# commit %s, %s\nverdict\tseconds\tcores\tCPU seconds\tlog\tcommand\tlast line\n",
		cmp.Or(strings.TrimSpace(string(commit)), "unknown"), time.Now().UTC().Format(time.RFC3339))
	return &record{folder: folder, screen: screen, results: results}, err
}

func (r *record) logOf(j job) string {
	return filepath.Join(r.folder, fmt.Sprintf("%03d.log", j.number))
}

func (r *record) add(result result) {
	log, _ := os.ReadFile(r.logOf(result.job))
	output, verdict := strings.TrimSpace(string(log)), "ok"
	r.mu.Lock()
	defer r.mu.Unlock()
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "SKIPPED ") { // As slow.Cores says.
			verdict, r.notable = "part", append(r.notable, strings.TrimSpace(line))
		}
	}
	if result.err != nil {
		verdict, output = "FAIL", fmt.Sprintf("%s\n%v", output, result.err)
	}
	headline := fmt.Sprintf("%-4s %4.0f s  %s", verdict, result.took.Seconds(), result.command)
	last := strings.Join(strings.Fields(output[strings.LastIndex(output, "\n")+1:]), " ")
	if result.err != nil {
		r.notable, r.failures = append(r.notable, headline), append(r.failures, headline+"\n"+gist(output))
		fmt.Fprintf(r.screen, "%s\n%s\n", headline, output)
	} else {
		r.passed++
		fmt.Fprintf(r.screen, "%s\n             %s\n", headline, last)
	}
	_, err := fmt.Fprintf(r.results, "%s\t%.0f\t%d\t%.0f\t%s\t%s\t%s\n",
		verdict, result.took.Seconds(), result.given, result.cpu.Seconds(), filepath.Base(r.logOf(result.job)), result.command, last)
	r.err = cmp.Or(r.err, err)
}

// chatter is a node's ordinary log, or the line of a package that has not failed.
var chatter = regexp.MustCompile(`(?m)^(\d{4}/\d\d/\d\d \S+ (INFO|WARN) |ok  \t|\?   \t).*\n`)

// gist is the start and the end of a failed job's output, without its chatter. A panic or a race is told at the start, and a verdict at the end.
func gist(output string) string {
	const each = 60
	lines := strings.Split(chatter.ReplaceAllString(output, ""), "\n")
	if len(lines) > 2*each {
		lines = slices.Replace(lines, each, len(lines)-each, "[...]")
	}
	return strings.Join(lines, "\n")
}

// close returns an error unless every job passed.
func (r *record) close(jobs int) (err error) {
	fmt.Fprintln(r.screen)
	for _, line := range slices.Concat(r.failures, r.notable) {
		fmt.Fprintln(r.screen, line)
	}
	fmt.Fprintf(r.screen, "%d of %d jobs passed. The record is %s.\n", r.passed, jobs, r.results.Name())
	if r.passed < jobs {
		err = fmt.Errorf("%d failed, or did not run", jobs-r.passed)
	}
	return errors.Join(err, r.err, r.results.Close())
}
