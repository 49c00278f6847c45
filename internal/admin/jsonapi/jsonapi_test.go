package jsonapi

import (
	"net/http/httptest"
	"testing"

	"example.com/relay/client"
)

func TestARefusalThatMayPassDoesNotHaveTheStatusOfAFinalOne(t *testing.T) {
	for code, want := range map[string]int{"busy": 429, "disk_full": 503, "unavailable": 503, "not_authorized": 401, "unknown_account": 422} {
		answer := httptest.NewRecorder()
		if Refuse(answer, &client.Error{Code: code}); answer.Code != want {
			t.Errorf("%s has the status %d", code, answer.Code)
		}
	}
}
