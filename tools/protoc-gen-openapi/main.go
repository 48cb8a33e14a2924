// Command protoc-gen-openapi describes the desks' API in OpenAPI 3.1, as the Connect protocol serves it in JSON.
// It leaves out streams, whose framing OpenAPI can't express.
package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/pluginpb"
)

type object = map[string]any

func main() {
	protogen.Options{}.Run(func(plugin *protogen.Plugin) error {
		plugin.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
		text, err := json.MarshalIndent(describe(plugin.FilesByPath["tidewater/v1/desk.proto"].Services[0]), "", "  ")
		if err != nil {
			return err
		}
		_, err = plugin.NewGeneratedFile("openapi.json", "").Write(append(text, '\n'))
		return err
	})
}

func describe(service *protogen.Service) object {
	paths, schemas := object{}, schemas{"Error": errorSchema}
	for _, method := range service.Methods {
		if !method.Desc.IsStreamingClient() && !method.Desc.IsStreamingServer() {
			paths[fmt.Sprintf("/%s/%s", service.Desc.FullName(), method.Desc.Name())] = object{"post": schemas.operation(method)}
		}
	}
	return object{
		"openapi": "3.1.0",
		"info": object{
			"title": "Tidewater's API for desks", "version": "1",
			"description": "Generated from tidewater/v1/desk.proto by `make generate`. The streams are not here: docs/specification/api.md describes them.",
		},
		"servers": []object{{"url": "https://{node}", "variables": object{"node": object{"default": "127.0.0.1:7401"}}}},
		"paths":   paths,
		"components": object{
			"schemas":         schemas,
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer", "description": "What `tidewater token` prints."}},
		},
	}
}

var errorSchema = object{
	"type": "object",
	"properties": object{
		"code":    object{"type": "string", "description": "Such as invalid_argument. docs/api.md says what to do about each."},
		"message": object{"type": "string"},
		"details": object{"type": "array", "items": object{"type": "object"}},
	},
}

// schemas holds each message and enum that has been referred to, by its name.
type schemas object

func (s schemas) operation(method *protogen.Method) object {
	content := func(schema object) object { return object{"application/json": object{"schema": schema}} }
	description, security := prose(method.Comments.Leading), []object{}
	if strings.HasSuffix(description, "Private.") {
		security = append(security, object{"token": []string{}})
	}
	return object{
		"operationId": method.Desc.Name(), "description": description, "security": security,
		"requestBody": object{"required": true, "content": content(s.message(method.Input))},
		"responses": object{
			"200":     object{"description": "The answer.", "content": content(s.message(method.Output))},
			"default": object{"description": "An error.", "content": content(reference("Error"))},
		},
	}
}

func (s schemas) message(message *protogen.Message) object {
	name := message.GoIdent.GoName
	if s[name] == nil {
		properties := object{}
		s[name] = documented(object{"type": "object", "properties": properties}, message.Comments.Leading)
		for _, field := range message.Fields {
			properties[field.Desc.JSONName()] = documented(s.field(field), field.Comments.Leading)
		}
	}
	return reference(name)
}

func (s schemas) enum(enum *protogen.Enum) object {
	var names []protoreflect.Name
	description := prose(enum.Comments.Leading) + "\n"
	for _, value := range enum.Values {
		names = append(names, value.Desc.Name())
		if meaning := prose(value.Comments.Leading); meaning != "" {
			description += fmt.Sprintf("\n- `%s`: %s", value.Desc.Name(), meaning)
		}
	}
	s[enum.GoIdent.GoName] = object{"type": "string", "enum": names, "description": strings.TrimSpace(description)}
	return reference(enum.GoIdent.GoName)
}

func (s schemas) field(field *protogen.Field) object {
	switch {
	case field.Desc.IsMap():
		return object{"type": "object", "additionalProperties": s.value(field.Message.Fields[1])}
	case field.Desc.IsList():
		return object{"type": "array", "items": s.value(field)}
	}
	return s.value(field)
}

// value follows protobuf's mapping to JSON, in which 64-bit numbers are strings.
func (s schemas) value(field *protogen.Field) object {
	switch kind := field.Desc.Kind(); kind {
	case protoreflect.MessageKind:
		return s.message(field.Message)
	case protoreflect.EnumKind:
		return s.enum(field.Enum)
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "format": "byte", "contentEncoding": "base64"}
	case protoreflect.Uint32Kind:
		return object{"type": "integer", "format": "int64", "minimum": 0}
	case protoreflect.Uint64Kind, protoreflect.Int64Kind:
		return object{"type": "string", "format": kind.String()}
	default:
		panic(fmt.Sprintf("%s is of a type that this generator has yet to learn: %v", field.Desc.FullName(), kind))
	}
}

func reference(name string) object { return object{"$ref": "#/components/schemas/" + name} }

func documented(schema object, comments protogen.Comments) object {
	if text := prose(comments); text != "" {
		schema["description"] = text
	}
	return schema
}

func prose(comments protogen.Comments) string {
	return strings.Join(strings.Fields(string(comments)), " ")
}
