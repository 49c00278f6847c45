package admin

import (
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node/shortage"
)

func TestAShortageIsLoggedAsItBeginsWorsensLastsAndEnds(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	start, logged := time.Now(), shortageLog{}
	for now := start; now.Before(start.Add(time.Hour)); now = now.Add(shortagesEvery) {
		var all shortage.List
		if now.Before(start.Add(45 * time.Minute)) {
			all.Ending(shortage.Certificate, "", now, start.Add(30*time.Minute), 25*time.Minute, "renew it")
		}
		logged = logged.follow(now, all)
	}
	if levels := regexp.MustCompile(`WARN|ERROR|INFO`).FindAllString(log.String(), -1); !slices.Equal(levels, []string{"WARN", "ERROR", "ERROR", "INFO"}) {
		t.Errorf("the log is:\n%s", &log)
	}
}

func TestTheManualListsEveryKindOfShortage(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range shortage.Kinds {
		if !strings.Contains(string(manual), "\n| `"+string(kind)+"` |") {
			t.Errorf("it has no row for %s", kind)
		}
	}
}
