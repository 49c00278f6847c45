package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A specimen is one test of a program that has been built.
type specimen struct{ folder, program, name string }

// soak repeats the tests of some folders on overloaded cores, and prints the output of each run that fails.
func soak(args []string) error {
	flags := flag.NewFlagSet("soak", flag.ExitOnError)
	length := flags.Duration("for", 5*time.Minute, "start no test after this `long`")
	only := flags.String("run", ".", "repeat only the tests that match this `pattern`")
	_ = flags.Parse(args) // It exits on a mistake.
	programs, err := os.MkdirTemp("", "soak")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	all, err := specimens(flags.Args(), *only, programs)
	if err != nil {
		return err
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })

	const testsPerCore = 4
	var runs, failures atomic.Int64
	var workers sync.WaitGroup
	end := time.Now().Add(*length)
	for range testsPerCore * len(allowedCores()) {
		workers.Go(func() {
			for time.Now().Before(end) {
				s := all[int(runs.Add(1))%len(all)]
				if output, err := s.run(); err != nil {
					failures.Add(1)
					fmt.Printf("FAIL %s %s: %v\n%s\n", s.folder, s.name, err, output)
				}
			}
		})
	}
	workers.Wait()
	summary := fmt.Sprintf("%d of %d runs of %d tests failed", failures.Load(), runs.Load(), len(all))
	if failures.Load() > 0 {
		return errors.New(summary)
	}
	fmt.Println(summary)
	return nil
}

// specimens builds each folder's tests into another folder, and lists those that match a pattern.
func specimens(folders []string, pattern, into string) (all []specimen, _ error) {
	for i, folder := range folders {
		program := filepath.Join(into, fmt.Sprint(i, ".test"))
		if said, err := exec.Command("go", "test", "-c", "-o", program, folder).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building %s: %w\n%s", folder, err, said)
		}
		names, err := exec.Command(program, "-test.list", pattern).Output()
		if err != nil {
			return nil, fmt.Errorf("listing the tests of %s: %w", folder, err)
		}
		for name := range strings.FieldsSeq(string(names)) {
			if strings.HasPrefix(name, "Test") {
				all = append(all, specimen{folder, program, name})
			}
		}
	}
	if len(all) == 0 {
		return nil, errors.New("there is no such test")
	}
	return all, nil
}

// run stops the test's own process for about 20 ms, ten times a second. It leaves alone any that the test starts, since the test may have paused those.
func (s specimen) run() ([]byte, error) {
	var output bytes.Buffer
	cmd := exec.Command(s.program, "-test.timeout=15m", "-test.run=^"+s.name+"$")
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.folder, append(os.Environ(), "RELAY_SLOW=1"), &output, &output
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	about := func(mean time.Duration) time.Duration { return time.Duration(rand.ExpFloat64() * float64(mean)) }
	go func() {
		for cmd.Process.Signal(syscall.SIGSTOP) == nil { // That fails once it has ended.
			time.Sleep(about(20 * time.Millisecond))
			_ = cmd.Process.Signal(syscall.SIGCONT)
			time.Sleep(about(80 * time.Millisecond))
		}
	}()
	err := cmd.Wait()
	return output.Bytes(), err
}
