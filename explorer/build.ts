/** Builds the explorer into one page. With `--check`, compares it with the committed one instead. */

import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { build } from "esbuild";

const OUTPUT_FILE = join(import.meta.dirname, "../crates/gateway/assets/explorer.html");
const BUNDLED_PACKAGES = ["@noble/curves", "@noble/hashes", "pako", "smol-toml"];

async function bundleSource(entryPoint: string): Promise<string> {
  const { outputFiles } = await build({
    absWorkingDir: import.meta.dirname,
    entryPoints: [entryPoint],
    bundle: true,
    minify: true,
    legalComments: "none",
    target: "es2022",
    write: false,
  });
  return outputFiles.map(({ text }) => text).join("");
}

async function readLicense(name: string): Promise<string> {
  return `${name}\n\n${await readFile(join(import.meta.dirname, "../node_modules", name, "LICENSE"), "utf8")}`;
}

function formatHashSource(content: string): string {
  return `'sha256-${createHash("sha256").update(content).digest("base64")}'`;
}

const script = await bundleSource("src/main.ts");
const style = await bundleSource("src/style.css");
const policy = [
  "default-src 'none'",
  `script-src ${formatHashSource(script)} 'wasm-unsafe-eval'`,
  `style-src ${formatHashSource(style)}`,
  "worker-src blob:",
  "connect-src 'self'",
  "img-src data:",
  "base-uri 'none'",
  "form-action 'none'",
];
const licenses = await Promise.all(BUNDLED_PACKAGES.map(readLicense));
const replacements: Partial<Record<string, string>> = {
  policy: `<meta http-equiv="Content-Security-Policy" content="${policy.join("; ")}" />`,
  style: `<style>${style}</style>`,
  script: `<script>${script}</script>`,
  licenses: `<!-- The script bundles these packages.\n\n${licenses.join("\n\n")}-->`,
};
const template = await readFile(join(import.meta.dirname, "src/index.html"), "utf8");
const page = template.replace(
  /<!-- (\w+) -->/g,
  (comment, name: string) => replacements[name] ?? comment,
);

if (!process.argv.includes("--check")) {
  await writeFile(OUTPUT_FILE, page);
} else if (page !== (await readFile(OUTPUT_FILE, "utf8"))) {
  throw new Error(`${OUTPUT_FILE} is out of date; run \`npm run build\` and commit it`);
}
