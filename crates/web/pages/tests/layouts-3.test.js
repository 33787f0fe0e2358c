import { playShare } from "./layouts.js";

playShare(2);
