/** The worker of an app that has none of its own. */

import { serve } from "./serve.js";

serve();
