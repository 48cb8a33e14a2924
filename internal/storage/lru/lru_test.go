package lru

import (
	"errors"
	"slices"
	"testing"
)

func TestTheLongestUnusedGoesFirstAndNoErrorIsKept(t *testing.T) {
	c := New[int, int](25_000)
	var loaded []int
	for _, key := range []int{1, 2, 1, 3, 1, 2, -1, -1, 1} {
		got, err := c.Get(key, func() (int, int, error) {
			if loaded = append(loaded, key); key < 0 {
				return 0, 0, errors.New("failed")
			}
			return 10 * key, 10_000, nil
		})
		if (err != nil) != (key < 0) || err == nil && got != 10*key {
			t.Errorf("%d gives %d, %v", key, got, err)
		}
	}
	if want := []int{1, 2, 3, 2, -1, -1}; !slices.Equal(loaded, want) {
		t.Errorf("it loaded %v, not %v", loaded, want)
	}
}
