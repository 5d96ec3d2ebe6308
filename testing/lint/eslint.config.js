import js from "@eslint/js";
import typescript from "typescript-eslint";

// The compiler finds undefined names in TypeScript, and plain JavaScript here runs both in browsers and in Node.
export default [js.configs.recommended, ...typescript.configs.recommended, { rules: { "no-undef": "off" } }];
