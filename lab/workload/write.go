package workload

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
)

// Write writes a workload's four files into a folder.
func (w *Workload) Write(folder string) error {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	marks := w.Marks // Its lists are written as [] when they are empty, as are the events.
	marks.Excused, marks.Marks = append([][2]Millis{}, marks.Excused...), append([]Mark{}, marks.Marks...)
	for name, document := range map[string]any{NetworkFile: w.Network, EventsFile: append([]Event{}, w.Events...), MarksFile: marks} {
		text, err := json.MarshalIndent(document, "", " ")
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, name), append(text, '\n'), 0o644)
		}
		if err != nil {
			return err
		}
	}
	file, err := os.Create(filepath.Join(folder, PaymentsFile))
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, 1<<16) // It keeps any error for Flush.
	_, _ = buffer.WriteString(header + "\n")
	for i := range w.Rows {
		_, _ = buffer.Write(w.appendRow(buffer.AvailableBuffer(), &w.Rows[i]))
	}
	return errors.Join(buffer.Flush(), file.Close())
}

// appendRow quotes nothing: the names of ledgers, and the generator's classes, are plain words.
func (w *Workload) appendRow(line []byte, r *Row) []byte {
	number := func(n int64) { line = append(strconv.AppendInt(line, n, 10), ',') }
	word := func(text string, end byte) { line = append(append(line, text...), end) }
	number(int64(r.StartMS))
	for _, c := range []Customer{r.Sender, r.Receiver} {
		word(w.Ledger(c).ID, ':')
		number(int64(c.Number))
	}
	number(int64(r.Amount))
	number(int64(r.MaxCost))
	word(string(r.Mode), ',')
	number(int64(r.DeadlineMS))
	word(string(r.Action), ',')
	number(int64(r.ActionMS))
	word(r.Class, ',')
	return append(strconv.AppendInt(line, int64(r.MinHops), 10), '\n')
}
