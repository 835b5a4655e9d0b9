package heap

import (
	"fmt"
	"io"
	"text/template"
)

const (
	statementEntryCount = 2
	statementsPerEvent  = 3
)

// statementNode is a node of a binary search tree.
type statementNode struct {
	name        string
	account     *account
	left, right *statementNode
}

// buildStatements keeps a balanced tree of accounts, and renders them with a template.
func buildStatements(r records) readFunc {
	formatName := func(index int) string { return fmt.Sprintf("account-%09d", index) }
	var buildTree func(low, high int) *statementNode
	buildTree = func(low, high int) *statementNode {
		if low == high {
			return nil
		}
		middle := (low + high) / 2
		return &statementNode{formatName(middle), r.buildAccount(middle, statementEntryCount), buildTree(low, middle), buildTree(middle+1, high)}
	}
	root := buildTree(0, r.count)
	layout := template.Must(template.New("statement").Parse("{{range .}}{{range .Entries}}{{.Digest}} {{.Cents}}\n{{end}}{{end}}"))
	return func(w io.Writer, key uint64) error {
		var accounts []*account
		for step := range statementsPerEvent {
			node := root
			for name := formatName(r.selectIndex(key, step)); node.name != name; {
				if name < node.name {
					node = node.left
				} else {
					node = node.right
				}
			}
			accounts = append(accounts, node.account)
		}
		return layout.Execute(w, accounts)
	}
}
