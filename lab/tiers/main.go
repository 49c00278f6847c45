// Tiers serves .ci/run and lab/long, which say what to run. docs/testing.md describes them.
//
//	tiers marked MARK       prints the folder and the name of each test that calls slow.MARK
//	tiers run [OPTIONS]     runs the jobs on its input side by side, each on cores of its own
//	tiers soak FOLDER...    repeats their tests on overloaded cores, to show those that fail only now and then
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

func main() {
	err := errors.New("usage: tiers marked Test|Heavy|Timed|Wanted, tiers run --out FOLDER [--only PATTERN] [--list] <JOBS, or tiers soak [--for LONG] [--run PATTERN] FOLDERS")
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "marked":
		err = printMarked(args[1])
	case len(args) > 0 && args[0] == "run":
		err = run(args[1:])
	case len(args) > 0 && args[0] == "soak":
		err = soak(args[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printMarked(mark string) error {
	tests, err := findMarked(".")
	for _, t := range tests {
		if t.mark == mark {
			fmt.Println(t.folder, t.name)
		}
	}
	return err
}

func run(args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	out := flags.String("out", "", "the `folder` for "+resultsFile+" and each job's output")
	only := flags.String("only", "", "run only the commands that match this `pattern`")
	list := flags.Bool("list", false, "print the jobs, and run none")
	_ = flags.Parse(args) // It exits on a mistake.
	if flags.NArg() > 0 {
		return fmt.Errorf("%q is not a part or an option", flags.Arg(0))
	}
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	jobs, err := readJobs(os.Stdin)
	if err != nil {
		return err
	}
	switch jobs = slices.DeleteFunc(jobs, func(j job) bool { return !wanted.MatchString(j.command) }); {
	case len(jobs) == 0:
		return errors.New("there is no such job")
	case *list:
		for _, j := range jobs {
			fmt.Println(j.cores, j.command)
		}
		return nil
	}
	record, err := newRecord(*out, os.Stdout)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	schedule(ctx, jobs, allowedCores(), func(j job, cores []int) { record.add(j.run(ctx, cores, record.logOf(j))) })
	return record.close(len(jobs))
}
