// Package config reads the files that operators write: a node's configuration, the topology and
// the signing keys. An unknown key or a bad value is an error that names it.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxFileBytes holds the topology of 20,000 nodes at 200 bytes each.
const maxFileBytes = 4 << 20

// keyPrefix matches the part of an unknown key that an error may quote. A missing space or colon
// joins a value, which may be a secret, to its key.
var keyPrefix = regexp.MustCompile(`^(?:[^:=\s._]{0,24}(?:[._]|$))*(?:[^:=\s._]{0,24}[:=\s])?`)

// pastedCharacter matches common causes of a syntax error, which the library does not name.
var pastedCharacter = regexp.MustCompile("(?m)^ *\t|\u00a0|^```")

// File is the content of a YAML file.
type File interface {
	Validate() error
}

// LoadFile decodes the YAML file at path over the values in target, and validates the result.
func LoadFile(path string, target File) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return err
	}
	err = Decode(data, target)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode is like LoadFile for the content of a file.
func Decode(data []byte, target File) error {
	if len(data) > maxFileBytes {
		return fmt.Errorf("the file is larger than %d bytes", maxFileBytes)
	}
	var document yaml.Node
	err := yaml.Unmarshal(data, &document)
	if err != nil {
		if strings.Contains(err.Error(), "unknown anchor") { // The library quotes the value, which may be a secret.
			return errors.New("a value starts with *, but no anchor has that name: put the value in quotes")
		}
		if match := pastedCharacter.FindIndex(data); match != nil {
			return fmt.Errorf("%w (line %d has a tab, a no-break space or a Markdown fence)", err, 1+bytes.Count(data[:match[0]], []byte("\n")))
		}
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	for _, root := range document.Content {
		err := cmp.Or(locateError(root, reflect.TypeOf(target).Elem(), ""), decoder.Decode(target))
		if err != nil {
			return err
		}
	}
	var nextDocument any
	err = decoder.Decode(&nextDocument)
	if nextDocument != nil || err != nil && !errors.Is(err, io.EOF) {
		return errors.New("the file has more than one YAML document")
	}
	return target.Validate()
}

// locateError finds the part of node that does not decode into valueType. The library's errors
// name Go types and not the key, and it silently drops an empty list entry and a fraction.
func locateError(node *yaml.Node, valueType reflect.Type, path string) error {
	switch {
	case node.Tag == "!!null" && strings.HasSuffix(path, "]"):
		return fmt.Errorf("line %d: list entry %s is empty", node.Line, path)
	case node.Kind == yaml.ScalarNode && (!strings.HasPrefix(node.Tag, "!!") || node.Anchor != "" && node.Tag == "!!null"):
		// The library would drop a passphrase that starts with one of these characters.
		return fmt.Errorf("line %d: the value of %s starts with ! or &: put it in quotes", node.Line, path)
	case valueType.Kind() == reflect.Int && hasFraction(node):
		return fmt.Errorf("line %d: bad value for %s: expected an integer", node.Line, path)
	case hasUnmarshaler(valueType):
	case node.Kind == yaml.MappingNode && valueType.Kind() == reflect.Struct:
		return locateFieldError(node, valueType, path)
	case node.Kind == yaml.SequenceNode && valueType.Kind() == reflect.Slice:
		for index, element := range node.Content {
			err := locateError(element, valueType.Elem(), fmt.Sprintf("%s[%d]", path, index))
			if err != nil {
				return err
			}
		}
		return nil
	}
	err := node.Decode(reflect.New(valueType).Interface())
	if _, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		err = errors.New("expected " + describeType(valueType))
	}
	if err != nil {
		return fmt.Errorf("line %d: bad value for %s: %w", node.Line, cmp.Or(path, "the file"), err)
	}
	return nil
}

func hasFraction(node *yaml.Node) bool {
	var value float64
	return node.Decode(&value) == nil && value != math.Trunc(value)
}

func hasUnmarshaler(valueType reflect.Type) bool {
	return reflect.PointerTo(valueType).Implements(reflect.TypeFor[yaml.Unmarshaler]())
}

func locateFieldError(mapping *yaml.Node, structType reflect.Type, path string) error {
	fieldTypes := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(structType) {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" {
			fieldTypes[key] = field.Type
		}
	}
	for entry := range slices.Chunk(mapping.Content, 2) {
		key, value := entry[0], entry[1]
		if key.Tag == "!!merge" {
			continue
		}
		keyPath := strings.TrimPrefix(path+"."+key.Value, ".")
		fieldType, isKnown := fieldTypes[key.Value]
		if !isKnown {
			return fmt.Errorf("line %d: unknown key %.80q, expected one of: %s", key.Line, keyPrefix.FindString(keyPath), strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
		}
		err := locateError(value, fieldType, keyPath)
		if err != nil {
			return err
		}
	}
	return nil
}

func describeType(valueType reflect.Type) string {
	if valueType.String() == "time.Duration" {
		return "a duration with a unit, such as 500ms, 30s or 72h"
	}
	if hasUnmarshaler(valueType) {
		return "a number"
	}
	switch valueType.Kind() {
	case reflect.Struct, reflect.Map:
		return "a mapping with distinct keys"
	case reflect.Slice:
		return "a list"
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	default:
		return "a number"
	}
}
