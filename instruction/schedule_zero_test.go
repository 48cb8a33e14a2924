package instruction

import (
	"reflect"
	"testing"
)

func TestEveryFieldMakesASchedule(t *testing.T) {
	var in Instruction
	var try func(field reflect.Value)
	try = func(field reflect.Value) {
		switch field.Kind() {
		case reflect.Struct:
			for i := range field.NumField() {
				try(field.Field(i))
			}
			return
		case reflect.Bool:
			field.SetBool(true)
		default:
			field.Set(reflect.ValueOf(1).Convert(field.Type()))
		}
		if !in.Scheduled() {
			t.Errorf("%+v counts as none", in.Schedule)
		}
		field.SetZero()
	}
	if try(reflect.ValueOf(&in.Schedule).Elem()); in.Scheduled() {
		t.Error("the zero value counts as one")
	}
}
