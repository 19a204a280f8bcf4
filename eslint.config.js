import javascript from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import typescript from "typescript-eslint";

// The guest runtime is plain JavaScript over native functions, and its tests evaluate their payloads.
const UNTYPED = ["sdk/javascript-guest/runtime", "sdk/javascript-guest/tests"];

export default defineConfig(globalIgnores(["*", "!sdk", "!explorer", "!deploy", "sdk/typescript/dist", ...UNTYPED]), {
  files: ["**/*.{ts,js}"],
  extends: [javascript.configs.recommended, typescript.configs.strictTypeChecked],
  languageOptions: { parserOptions: { projectService: true } },
  rules: {
    // The type checker reports undefined names.
    "no-undef": "off",
    "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
    "@typescript-eslint/no-floating-promises": [
      "error",
      { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] },
    ],
    "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
  },
});
