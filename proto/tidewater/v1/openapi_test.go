package tidewaterv1

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// If this fails, run `make generate`.
func TestTheOpenAPIFileHasEveryCallAndField(t *testing.T) {
	var file struct {
		Paths      map[string]any
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}
	text, _ := os.ReadFile("../../openapi.json")
	if err := json.Unmarshal(text, &file); err != nil {
		t.Fatal(err)
	}
	var check func(protoreflect.MessageDescriptor)
	check = func(message protoreflect.MessageDescriptor) {
		fields, properties := message.Fields(), file.Components.Schemas[string(message.Name())].Properties
		for i := range fields.Len() {
			field := fields.Get(i)
			if properties[field.JSONName()] == nil || len(properties) != fields.Len() {
				t.Fatalf("the fields of %s differ", message.Name())
			}
			if field.Message() != nil && !field.IsMap() {
				check(field.Message())
			}
		}
	}
	service := File_tidewater_v1_desk_proto.Services().Get(0)
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		if method.IsStreamingServer() {
			continue
		}
		if file.Paths[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] == nil {
			t.Fatalf("it lacks %s", method.Name())
		}
		check(method.Input())
		check(method.Output())
	}
}
