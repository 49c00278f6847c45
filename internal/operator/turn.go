package operator

import (
	"context"
	"io"
	"time"

	"example.com/relay/internal/node"
)

const (
	// longestTurn is how long a report keeps the key from a freeze. Each new turn costs it a pause and a new link.
	longestTurn = 3 * time.Second
	// betweenTurns is several times as long as a process that waits for the key takes to try again.
	betweenTurns = 50 * time.Millisecond
	// slowWrite is how long a report waits for its reader before it gives the key up.
	slowWrite = 200 * time.Millisecond
)

// A turn is a visit's hold on the key. A report reads by cursors, so it can go on in a later turn as it does under a new leader.
type turn struct {
	release func() // Nil between turns.
	began   time.Time
}

// take comes before each request.
func (t *turn) take(ctx context.Context, l *Line) (err error) {
	if t.release != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t.release, err = l.Hold(ctx)
	t.began = time.Now()
	return err
}

// share comes between a report's pages, and lets others have the key if the turn has been long.
func (t *turn) share(ctx context.Context) {
	if t.release != nil && time.Since(t.began) >= longestTurn {
		t.end()
		node.Sleep(ctx, betweenTurns)
	}
}

func (t *turn) end() {
	if t.release != nil {
		t.release()
		t.release = nil
	}
}

// yielding ends a turn if a write is slow, as one to a pager is.
type yielding struct {
	to   io.Writer
	turn *turn
}

func (y yielding) Write(p []byte) (int, error) {
	ended := make(chan struct{})
	timer := time.AfterFunc(slowWrite, func() { y.turn.end(); close(ended) })
	defer func() {
		if !timer.Stop() {
			<-ended
		}
	}()
	return y.to.Write(p)
}
