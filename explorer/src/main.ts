/** The entry point of both the page and its verification worker, which share one script. */

import { startApplication } from "./application.js";
import { serveVerification } from "./worker.js";

if (typeof document === "undefined") serveVerification();
else startApplication();
