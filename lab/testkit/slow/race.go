//go:build race

package slow

func init() { racing = true }
