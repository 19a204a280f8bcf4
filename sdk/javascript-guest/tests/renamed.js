// A later version of evaluate.js. It lacks `obsolete` and `Order`, and adds `fee`.

import { decodeText } from "veract";

export default class Renamed {
  count = 0;
  #hidden = 0;
  replies = [];
  fee = 3;

  handleQuery(context, payload) {
    context.writeOutput(String(eval(decodeText(payload))));
  }

  migrate(context, previous, payload) {
    eval(decodeText(payload));
  }
}
