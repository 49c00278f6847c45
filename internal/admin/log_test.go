package admin

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A reader takes a while over each line, and then may fail.
type reader struct {
	sync.Mutex
	takes time.Duration
	err   error
	text  strings.Builder
}

func (r *reader) set(takes time.Duration, err error) {
	r.Lock()
	defer r.Unlock()
	r.takes, r.err = takes, err
}

func (r *reader) Write(p []byte) (int, error) {
	r.Lock()
	takes, err := r.takes, r.err
	r.Unlock()
	if time.Sleep(takes); err != nil {
		return 0, err
	}
	r.Lock()
	defer r.Unlock()
	return r.text.Write(p)
}

func (r *reader) String() string {
	r.Lock()
	defer r.Unlock()
	return r.text.String()
}

func TestALogsReaderCostsANodeLittleTimeAndEveryLineIsWrittenOrCounted(t *testing.T) {
	for name, trouble := range map[string]*reader{
		"stalled": {takes: time.Hour}, "slow": {takes: 9 * time.Millisecond}, "gone": {err: syscall.EPIPE},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := new(reader)
				l := &logWriter{to: r}
				l.report = func(dropped uint64) { fmt.Fprintln(l, "dropped", dropped) }
				if io.WriteString(l, "first\n"); r.String() != "first\n" {
					t.Error("a line was not written at once, so a crash would lose it")
				}

				const lines, pause = 5000, 10 * time.Millisecond
				r.set(trouble.takes, trouble.err)
				began := time.Now()
				for range lines {
					fmt.Fprintln(l, "line", strings.Repeat("x", 1000))
					time.Sleep(pause)
				}
				if took := time.Since(began); took-lines*pause > took/waitShare+longestWait {
					t.Errorf("the node waited for %v of %v", took-lines*pause, took)
				}

				r.set(0, nil)
				time.Sleep(time.Hour)
				io.WriteString(l, "last\n")
				synctest.Wait()
				written, dropped := strings.Count(r.String(), "line "), l.dropped.Load()
				said := strings.Contains(r.String(), fmt.Sprintln("dropped", dropped))
				if written+int(dropped) != lines || said != (name != "slow") {
					t.Errorf("%d lines were written and %d dropped, and that was said: %v", written, dropped, said)
				}
			})
		})
	}
}
