import { playShare } from "./layouts.js";

playShare(0);
