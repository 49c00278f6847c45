package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryMarkInTheTreeIsFound(t *testing.T) {
	if tests, err := findMarked("../.."); err != nil || len(tests) == 0 {
		t.Fatalf("%d tests have marks: %v", len(tests), err)
	}
}

func TestMarks(t *testing.T) {
	folder := t.TempDir()
	find := func(functions string) ([]test, error) {
		if err := os.WriteFile(filepath.Join(folder, "a_test.go"), []byte("package a\n"+functions), 0o644); err != nil {
			t.Fatal(err)
		}
		return findMarked(folder)
	}
	got, err := find(`func TestQuick(t *T) {}
		func TestSlow(t *T) { t.Run("", func(t *T) { slow.Test(t) }) }
		func TestBoth(t *T) { slow.Test(t); if slow.Wanted() {} }
		func TestBug(t *T) { bugs.Open(t, 1, bugs.Always); slow.Test(t) }`)
	if want := []test{{folder, "TestSlow", "Test"}, {folder, "TestBoth", "Test"}, {folder, "TestBoth", "Wanted"}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("found %v, and not %v: %v", got, want, err)
	}
	if _, err := find(`func start(t *T) { slow.Timed(t) }`); err == nil {
		t.Error("a mark in a helper was taken")
	}
}

func TestNoTwoJobsShareACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		busy, began := map[int]bool{}, time.Now()
		mark := func(cores []int, state bool) {
			mu.Lock()
			defer mu.Unlock()
			for _, core := range cores {
				if busy[core] == state {
					t.Errorf("core %d was given out twice", core)
				}
				busy[core] = state
			}
		}
		schedule(t.Context(), []job{{cores: 2}, {cores: 2}, {cores: 3}, {cores: 1}, {cores: 9}}, []int{4, 6, 5, 7}, func(j job, cores []int) {
			if len(cores) != min(j.cores, 4) {
				t.Errorf("a job that wants %d cores got %v", j.cores, cores)
			}
			mark(cores, true)
			time.Sleep(time.Second)
			mark(cores, false)
		})
		if took := time.Since(began); took != 3*time.Second {
			t.Errorf("five jobs that fit in three turns took %v", took)
		}
	})
}

func TestAFailureIsRecordedAndStays(t *testing.T) {
	folder := t.TempDir()
	r, err := newRecord(folder, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	jobs, _ := readJobs(strings.NewReader("1 echo fine\n1 false | cat\n"))
	for _, j := range jobs {
		r.add(j.run(t.Context(), allowedCores(), r.logOf(j)))
	}
	if r.close(len(jobs)) == nil {
		t.Error("the run passed")
	}
	if _, err := newRecord(folder, io.Discard); err == nil {
		t.Error("a second run may write over the first")
	}
	text, _ := os.ReadFile(filepath.Join(folder, resultsFile))
	if !strings.Contains(string(text), "echo fine\tfine\nFAIL\t") {
		t.Errorf("the record is\n%s", text)
	}
}

func TestTheScreenEndsWithWhyAJobFailed(t *testing.T) {
	var screen strings.Builder
	r, err := newRecord(t.TempDir(), &screen)
	if err != nil {
		t.Fatal(err)
	}
	const noisy = `echo the cause; for _ in $(seq 500); do echo 2027/01/10 15:17:31 INFO new leader; done; false`
	jobs, _ := readJobs(strings.NewReader("1 " + noisy + "\n1 echo later\n"))
	for _, j := range jobs {
		r.add(j.run(t.Context(), allowedCores(), r.logOf(j)))
	}
	screen.Reset()
	if r.close(len(jobs)) == nil || !strings.Contains(screen.String(), "\nthe cause\nexit status 1\n") {
		t.Errorf("it ends with\n%s", &screen)
	}
}
