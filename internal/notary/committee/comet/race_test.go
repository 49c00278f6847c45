//go:build race

package comet

func init() { racing = true }
