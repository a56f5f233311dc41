// The page of a fleet's owner.
import {standingsView} from "./standings_view.js";

const view = standingsView((name) => name);
document.getElementById("panel").append(view.element);
view.refresh();
setInterval(view.refresh, 1000);
