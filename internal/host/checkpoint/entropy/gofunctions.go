package entropy

import "debug/gosym"

// ListGoFunctions returns the functions of a Go executable, at their link-time addresses, or nil.
func ListGoFunctions(executablePath string) []gosym.Func {
	if opened := openProgram(executablePath, 0); opened != nil {
		return opened.table.Funcs
	}
	return nil
}
