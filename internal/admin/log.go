package admin

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
)

const (
	// maxUnwritten is how many bytes of the log may wait for its reader. That is some 5,000 lines.
	maxUnwritten = 1 << 20
	// A line is waited for, so that it is not lost in a crash. But that may take only a part in waitShare of a node's time, and longestWait at once.
	waitShare   = 100
	longestWait = 20 * time.Millisecond
	// lastWait is how long a process that is ending waits for its log.
	lastWait = time.Second
)

// A logWriter keeps a log's reader from holding up a node, which logs from its core. It drops the lines that it cannot write, and says so later.
type logWriter struct {
	to      io.Writer
	report  func(dropped uint64)
	dropped atomic.Uint64

	mu      sync.Mutex
	queue   []byte
	drained chan struct{} // Nil unless a goroutine is writing. That closes it when the queue is empty.
	unsaid  uint64        // Dropped lines that have not been reported.
	spent   time.Time     // The waits so far have used up their share of the time until then.
}

// stderr is the process's log.
var stderr = sync.OnceValue(func() *logWriter {
	// Go ends a program that writes to a broken standard error, and a terminal may stop one that writes from the background.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	return &logWriter{to: guardedStderr(), report: func(dropped uint64) {
		slog.Error("lines of this log were dropped, since it could not be written", "lines", dropped)
	}}
})

func logTo(settings config.Log) {
	options := &slog.HandlerOptions{Level: settings.Level}
	if settings.JSON {
		slog.SetDefault(slog.New(slog.NewJSONHandler(stderr(), options)))
	} else {
		slog.SetDefault(slog.New(slog.NewTextHandler(stderr(), options)))
	}
}

func (l *logWriter) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) >= maxUnwritten {
		l.drop(line)
		return len(line), nil
	}
	if l.queue = append(l.queue, line...); l.drained != nil {
		return len(line), nil // The reader is behind.
	}
	l.drained = make(chan struct{})
	go l.drain()
	began := time.Now()
	if full := began.Add(-longestWait * waitShare); l.spent.Before(full) {
		l.spent = full
	}
	if credit := began.Sub(l.spent) / waitShare; credit > 0 {
		l.await(credit)
		l.spent = l.spent.Add(min(time.Since(began), longestWait) * waitShare)
	}
	return len(line), nil
}

// await is called with the lock held, and lets go of it meanwhile.
func (l *logWriter) await(limit time.Duration) {
	drained := l.drained
	if drained == nil {
		return
	}
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-drained:
	case <-time.After(limit):
	}
}

func (l *logWriter) drop(lines []byte) {
	n := uint64(bytes.Count(lines, []byte("\n")))
	l.unsaid += n
	l.dropped.Add(n)
}

func (l *logWriter) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 {
		// Each line is one write, so that those of nodes which share a pipe are not mixed.
		line, _, _ := bytes.Cut(l.queue, []byte("\n"))
		line = l.queue[:min(len(line)+1, len(l.queue))]
		l.queue = l.queue[len(line):]
		l.mu.Unlock()
		_, err := l.to.Write(line)
		if l.mu.Lock(); err != nil {
			l.drop(line)
		} else if unsaid := l.unsaid; unsaid > 0 && len(l.queue) < maxUnwritten/2 {
			l.unsaid = 0
			go l.report(unsaid)
		}
	}
	close(l.drained)
	l.queue, l.drained = nil, nil
}

func (l *logWriter) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.await(lastWait)
}

// LastWords is standard error, for a node that is ending. It waits only a moment for the log's reader.
type LastWords struct{}

func (LastWords) Write(text []byte) (int, error) {
	defer stderr().flush()
	return stderr().Write(text)
}
