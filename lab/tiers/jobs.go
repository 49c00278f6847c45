package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A job is a line of input: a number of cores, and a command for bash.
type job struct {
	number, cores int
	command       string
}

func readJobs(input io.Reader) (jobs []job, err error) {
	lines := bufio.NewScanner(input)
	for lines.Scan() {
		count, command, _ := strings.Cut(lines.Text(), " ")
		cores, err := strconv.Atoi(count)
		if err != nil || cores < 1 || command == "" {
			return nil, fmt.Errorf("%q is not a number of cores and a command", lines.Text())
		}
		jobs = append(jobs, job{len(jobs) + 1, cores, command})
	}
	return jobs, lines.Err()
}

// schedule starts jobs in order, each as soon as enough cores are free, and returns when all have ended.
// A job that wants more cores than there are gets them all. Once ctx ends, no more are started.
func schedule(ctx context.Context, jobs []job, all []int, do func(job, []int)) {
	free, returned := slices.Clone(all), make(chan []int)
	await := func(count int) {
		for len(free) < count {
			free = append(free, <-returned...)
		}
	}
	for _, j := range jobs {
		count := min(j.cores, len(all))
		if await(count); ctx.Err() != nil {
			break
		}
		// Neighbours in the list may be threads of one core, and should go to one job.
		slices.SortFunc(free, func(a, b int) int { return slices.Index(all, a) - slices.Index(all, b) })
		cores := slices.Clone(free[:count])
		free = free[count:]
		go func() { do(j, cores); returned <- cores }()
	}
	await(len(all))
}

// A result is how a job ended.
type result struct {
	job
	given int // Cores.
	err   error
	took  time.Duration
	cpu   time.Duration // With that of the children that it waited for.
}

func (j job) run(ctx context.Context, cores []int, logFile string) result {
	began := time.Now()
	var cpu time.Duration
	log, err := os.Create(logFile)
	if err == nil {
		defer log.Close()
		words := append(pinTo(cores), "bash", "-euo", "pipefail", "-c", j.command)
		cmd := exec.CommandContext(ctx, words[0], words[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
		if err = cmd.Run(); cmd.ProcessState != nil {
			cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		}
	}
	return result{j, len(cores), err, time.Since(began), cpu}
}
