# Splits the interpreter's switch into groups of opcodes, and writes their table to the file `table`.
#
# A switch with N cases compiles to N nested WebAssembly blocks, and the VM charges fuel for each block
# at every dispatch (journal/decisions/javascript-engine.md). Two levels need about 2 * sqrt(N).

/^        SWITCH\(pc\) \{$/ {
  print "        switch (OPCODE_GROUPS[opcode = *pc++]) { case 0: switch (opcode) {"
  is_in_switch = 1
  next
}

is_in_switch && /(CASE|OP_CMP)\(OP_/ {
  if (case_count >= 16 && previous_line == "            BREAK;") {
    printf "        default: __builtin_unreachable(); } break; case %d: switch (opcode) {", ++group
    case_count = 0
  }
  case_count++
  match($0, /\(OP_[A-Za-z0-9_]+/)
  printf "[%s] = %d,\n", substr($0, RSTART + 1, RLENGTH - 1), group > table
}

is_in_switch && /^        }$/ {
  printf "        } break; default: __builtin_unreachable();"
  is_in_switch = 0
}

NF > 0 { previous_line = $0 }
{ print }
