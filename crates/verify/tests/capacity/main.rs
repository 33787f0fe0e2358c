//! Ratings, relief and the return to normal, each on the smallest grid that shows it.

mod cold;
mod export;
mod generation;
mod lateness;
mod manual;
mod nested;
mod normalize;
mod notices;
mod overloads;
mod play;
mod reasons;
mod relief;
mod revisions;
mod room;
mod sensors;
